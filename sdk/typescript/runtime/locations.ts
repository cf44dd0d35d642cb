// Translates the positions of a stack trace to the author's files. The table is read only for an error, and never stored.

import { host } from "./host.js";

/**
 * For each line of the script: its position in the sources, or pairs of a column and the position that starts there.
 * A position is `line * files.length + fileIndex`, or zero for code that is not the author's.
 */
export interface LocationTable {
  files: string[];
  lines: (number | number[])[];
}

export const LOCATION_SECTION = "kenvat.locations";
const MAX_FRAME_COUNT = 5;

/** Reading the table costs fuel for syscalls, so all errors of a turn share it. */
let turnTable: LocationTable | undefined;

export function forgetLocations(): void {
  turnTable = undefined;
}

function findPosition(entry: number | number[] | undefined, column: number): number {
  if (!Array.isArray(entry)) return entry ?? 0;
  let index = 0;
  while ((entry[index + 2] ?? Infinity) <= column) index += 2;
  return entry[index + 1] ?? 0;
}

/** Returns text such as ` at src/stock.ts:12, from src/contract.ts:40`, or nothing. */
export function describeLocation(error: Error): string {
  turnTable ??= JSON.parse(host.readSection(LOCATION_SECTION) ?? '{"files":[],"lines":[]}') as LocationTable;
  const { files, lines } = turnTable;
  const locations: string[] = [];
  for (const [, line, column] of String(error.stack).matchAll(/contract\.js:(\d+):(\d+)/g)) {
    const position = findPosition(lines[Number(line) - 1], Number(column) - 1);
    const location = `${files[position % files.length]}:${Math.floor(position / files.length)}`;
    if (position && location !== locations.at(-1)) locations.push(location);
  }
  return locations.length ? ` at ${locations.slice(0, MAX_FRAME_COUNT).join(", from ")}` : "";
}
