// Reads and writes the sections of a Wasm module.

export const enum SectionId {
  Custom = 0,
  Memory = 5,
  Export = 7,
  Data = 11,
  DataCount = 12,
}

export interface Section {
  id: SectionId;
  content: Uint8Array;
}

const HEADER = Uint8Array.of(0, 0x61, 0x73, 0x6d, 1, 0, 0, 0);

export function encodeUnsigned(value: number): number[] {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...encodeUnsigned(value >>> 7)];
}

export function decodeUnsigned(bytes: Uint8Array, position: number): [value: number, end: number] {
  const byte = bytes[position]!;
  if (byte < 0x80) return [byte, position + 1];
  const [rest, end] = decodeUnsigned(bytes, position + 1);
  return [(byte & 0x7f) + 0x80 * rest, end];
}

export function prefixLength(bytes: Uint8Array): Uint8Array {
  return Buffer.concat([Uint8Array.from(encodeUnsigned(bytes.length)), bytes]);
}

export function createCustomSection(name: string, content: string | Uint8Array): Section {
  return { id: SectionId.Custom, content: Buffer.concat([prefixLength(Buffer.from(name)), Buffer.from(content)]) };
}

export function decodeModule(module: Uint8Array): Section[] {
  const sections: Section[] = [];
  for (let position = HEADER.length; position < module.length;) {
    const [length, start] = decodeUnsigned(module, position + 1);
    sections.push({ id: module[position]!, content: module.subarray(start, start + length) });
    position = start + length;
  }
  return sections;
}

export function encodeModule(sections: Section[]): Uint8Array {
  return Buffer.concat([HEADER, ...sections.flatMap(({ id, content }) => [Uint8Array.of(id), prefixLength(content)])]);
}
