// Usage: node main.js TOOL ARGUMENT..   Runs the function `run` of TOOL.ts, which Node 20 cannot load by itself.

import { createRequire } from "node:module";
import { dirname, join } from "node:path";
import process from "node:process";
import { fileURLToPath } from "node:url";
import { compileFunction } from "node:vm";

import { build } from "esbuild";

const [tool, ...toolArguments] = process.argv.slice(2);
const directory = dirname(fileURLToPath(import.meta.url));
const entryPoints = [join(directory, `${tool}.ts`)];
const { outputFiles } = await build({
  entryPoints,
  bundle: true,
  write: false,
  platform: "node",
  packages: "external",
});
/** @type {{ exports: { run?: (...toolArguments: string[]) => Promise<void> } }} */
const module = { exports: {} };
const evaluate = compileFunction(outputFiles[0]?.text ?? "", ["module", "require", "__dirname"]);
evaluate(module, createRequire(import.meta.url), directory);
try {
  await module.exports.run?.(...toolArguments);
} catch (error) {
  if (!(error instanceof Error && error.name === "BuildError")) throw error;
  process.stderr.write(`${error.message.trimEnd()}\n`);
  process.exitCode = 1;
}
