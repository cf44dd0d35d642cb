// Builds contracts whose sources a test has generated.

import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after } from "node:test";

import { buildContract } from "kenvat/testing";

const directory = mkdtempSync(join(tmpdir(), "kenvat-build-"));
after(() => rmSync(directory, { recursive: true }));

/** `files` has the texts by their relative paths. */
export function buildProject(files: Record<string, string>): Uint8Array {
  const projectDirectory = mkdtempSync(join(directory, "project-"));
  for (const [path, text] of Object.entries({ "tsconfig.json": "{}", ...files })) {
    mkdirSync(dirname(join(projectDirectory, path)), { recursive: true });
    writeFileSync(join(projectDirectory, path), text);
  }
  return buildContract(projectDirectory);
}
