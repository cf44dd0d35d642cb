// Initializes the linked engine, and writes a module whose data is the resulting memory. `cargo xtask build-modules` runs it.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { build } from "esbuild";

import { decodeModule, decodeUnsigned, encodeModule, encodeUnsigned, prefixLength, SectionId } from "./wasm.js";

interface EngineExports {
  memory: { buffer: ArrayBuffer };
  allocate_source(length: number): number;
  build_image(source: number, length: number): number;
}

declare const WebAssembly: {
  instantiate(module: Uint8Array, imports: object): Promise<{ instance: { exports: EngineExports } }>;
};

const PAGE_BYTES = 65_536;
/** The stack, which no data segment may cover. */
const SCRATCH_BYTES = 65_536;
/** Lets an ordinary script start without growing the memory, so that its vat shares a workspace with the others. */
const SPARE_BYTES = 192 << 10;
const RETAINED_EXPORTS = ["memory", "kenvat_turn"];
const [CONSTANT_OPCODE, END_OPCODE] = [0x41, 0x0b];

function filterExports(content: Uint8Array): Uint8Array {
  const entries: Uint8Array[] = [];
  for (let position = decodeUnsigned(content, 0)[1]; position < content.length;) {
    const [length, start] = decodeUnsigned(content, position);
    const [name, end] = [content.subarray(start, start + length), decodeUnsigned(content, start + length + 1)[1]];
    if (RETAINED_EXPORTS.includes(Buffer.from(name).toString())) entries.push(content.subarray(position, end));
    position = end;
  }
  return Buffer.concat([Uint8Array.of(entries.length), ...entries]);
}

export async function run(linkedPath: string, outputPath: string): Promise<void> {
  const { outputFiles } = await build({
    entryPoints: [join(__dirname, "../runtime/main.ts")],
    bundle: true,
    write: false,
    minify: true,
    target: "es2024",
    tsconfigRaw: {},
  });
  // Only a failure makes a syscall, which is `Abort` with its text.
  const syscall = (_: number, address: number) => {
    const [text, length] = Array.from(new BigUint64Array(engine.memory.buffer, address, 2), Number);
    throw new Error(`the runtime has failed: ${Buffer.from(engine.memory.buffer, text, length).toString()}`);
  };
  const [linkedModule, source] = [readFileSync(linkedPath), outputFiles[0]!.contents];
  const engine = (await WebAssembly.instantiate(linkedModule, { kenvat_v1: { syscall } })).instance.exports;
  const sourceAddress = engine.allocate_source(source.length);
  new Uint8Array(engine.memory.buffer).set(source, sourceAddress);
  const imageEnd = engine.build_image(sourceAddress, source.length);

  const image = new Uint8Array(engine.memory.buffer).subarray(SCRATCH_BYTES, imageEnd);
  const contents: Partial<Record<SectionId, (content: Uint8Array) => Uint8Array>> = {
    [SectionId.Memory]: () => Uint8Array.of(1, 0, ...encodeUnsigned(Math.ceil((imageEnd + SPARE_BYTES) / PAGE_BYTES))),
    [SectionId.Export]: filterExports,
    [SectionId.Data]: () =>
      Buffer.concat([
        Uint8Array.of(1, 0, CONSTANT_OPCODE, ...encodeUnsigned(SCRATCH_BYTES), END_OPCODE),
        prefixLength(image),
      ]),
  };
  const sections = decodeModule(linkedModule).filter(({ id }) => id !== SectionId.Custom && id !== SectionId.DataCount);
  writeFileSync(
    outputPath,
    encodeModule(sections.map(({ id, content }) => ({ id, content: contents[id]?.(content) ?? content }))),
  );
}
