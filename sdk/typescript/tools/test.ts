// Checks, compiles and runs a project's tests with Node's test runner. `kenvat test` runs it.

import { spawnSync } from "node:child_process";
import { existsSync, readdirSync, realpathSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { dirname, join } from "node:path";

import { runBundler } from "./bundle.js";
import { BuildError, createCheckedProgram, SDK_DIRECTORY, SDK_MODULES } from "./program.js";

export async function run(projectDirectory: string, ...nodeOptions: string[]): Promise<void> {
  const directory = realpathSync(projectDirectory);
  const [testDirectory, outputDirectory] = [join(directory, "test"), join(directory, "build/test")];
  const names = existsSync(testDirectory) ? readdirSync(testDirectory, { recursive: true, encoding: "utf8" }) : [];
  const files = names.filter((name) => name.endsWith(".test.ts")).map((name) => join(testDirectory, name));
  if (!files.length) throw new BuildError(`${testDirectory} has no file whose name ends with .test.ts`);
  const typeRoots = [dirname(dirname(createRequire(join(SDK_DIRECTORY, "/")).resolve("@types/node/package.json")))];
  createCheckedProgram(directory, files, { types: ["node"], typeRoots });

  rmSync(outputDirectory, { recursive: true, force: true });
  const { metafile } = await runBundler({
    entryPoints: files,
    absWorkingDir: directory,
    outdir: outputDirectory,
    outExtension: { ".js": ".mjs" },
    format: "esm",
    platform: "node",
    packages: "external",
    sourcemap: "inline",
    metafile: true,
    alias: { "kenvat/testing": join(SDK_DIRECTORY, SDK_MODULES["kenvat/testing"]) },
  });
  const nodeArguments = [
    "--enable-source-maps",
    "--test",
    "--test-reporter=spec",
    ...nodeOptions,
    ...Object.keys(metafile!.outputs),
  ];
  process.exitCode = spawnSync(process.execPath, nodeArguments, { cwd: directory, stdio: "inherit" }).status ?? 1;
}
