// Joins a contract's files and packages into one readable script, with a table of their lines.

import { readFileSync } from "node:fs";
import { extname, join, posix, relative } from "node:path";

import { decode } from "@jridgewell/sourcemap-codec";
import { build, type BuildOptions, formatMessages, type Loader, type Message, type Plugin } from "esbuild";

import type { LocationTable } from "../runtime/locations.js";
import { BuildError, SDK_DIRECTORY } from "./program.js";

export interface BundleInput {
  directory: string;
  entryPath: string;
  /** Replaces the files at these paths. */
  sources: Map<string, string>;
  /** The exports of runtime/api.ts. */
  runtimeNames: string[];
}

/** The SDK's files have their own namespace, so that the script does not depend on where they are installed. */
const NAMESPACE = "kenvat";
const RUNTIME_PATH = "runtime/api.ts";

/** Runs esbuild, and throws its errors as a `BuildError`. */
export async function runBundler<Options extends BuildOptions>(options: Options) {
  try {
    return await build<BuildOptions>({ bundle: true, logLevel: "silent", ...options });
  } catch (error) {
    const errors = (error as { errors?: Message[] }).errors?.map((message) => ({ ...message, notes: [] }));
    throw errors ? new BuildError((await formatMessages(errors, { kind: "error" })).join("")) : error;
  }
}

function createSdkPlugin({ sources, runtimeNames }: BundleInput): Plugin {
  const runtimeSource = runtimeNames
    .map((name) => `export const ${name} = /* @__PURE__ */ kenvat("${name}");`)
    .join("\n");
  const setup: Plugin["setup"] = (bundler) => {
    const locate = (path: string) => ({ namespace: NAMESPACE, path });
    bundler.onResolve({ filter: /^kenvat$/ }, () => locate("src/index.ts"));
    bundler.onResolve({ filter: /^kenvat:runtime$/ }, () => locate(RUNTIME_PATH));
    bundler.onResolve({ filter: /^\./, namespace: NAMESPACE }, ({ importer, path }) =>
      locate(posix.join(importer, "..", path).replace(/js$/, "ts")),
    );
    bundler.onLoad({ filter: /./, namespace: NAMESPACE }, ({ path }) => {
      const fullPath = join(SDK_DIRECTORY, path);
      return {
        contents: path === RUNTIME_PATH ? runtimeSource : (sources.get(fullPath) ?? readFileSync(fullPath)),
        loader: "ts",
      };
    });
    bundler.onLoad({ filter: /./, namespace: "file" }, ({ path }) => {
      const loader = extname(path).slice(1).replace(/^[cm]/, "") as Loader;
      return sources.has(path) ? { contents: sources.get(path), loader } : undefined;
    });
  };
  return { name: NAMESPACE, setup };
}

function createLocationTable(sourceMap: string): LocationTable {
  const { sources, mappings } = JSON.parse(sourceMap) as { sources: string[]; mappings: string };
  const files = sources.filter((source) => !source.startsWith(`${NAMESPACE}:`) && source !== "<stdin>");
  const fileIndexes = sources.map((source) => files.indexOf(source));
  const lines = decode(mappings).map((segments) => {
    const entry: number[] = [];
    for (const [column, source = 0, line = 0] of segments) {
      const position = fileIndexes[source]! < 0 ? 0 : (line + 1) * files.length + fileIndexes[source]!;
      if (position !== entry.at(-1)) entry.push(column, position);
    }
    return entry.length > 2 ? entry : (entry[1] ?? 0);
  });
  return { files, lines };
}

export async function bundleContract(input: BundleInput): Promise<{ script: string; locations: LocationTable }> {
  const { directory, entryPath } = input;
  const contents = `import Contract from ${JSON.stringify(`./${relative(directory, entryPath)}`)};
    import { setContractClass } from "kenvat:runtime";
    setContractClass(Contract);`;
  const { outputFiles } = await runBundler({
    stdin: { contents, resolveDir: directory },
    absWorkingDir: directory,
    outfile: "contract.js",
    write: false,
    format: "iife",
    platform: "browser",
    target: "es2024",
    charset: "utf8",
    sourcemap: "external",
    sourcesContent: false,
    define: { "process.env.NODE_ENV": '"production"' },
    plugins: [createSdkPlugin(input)],
  });
  const getOutput = (extension: string) => outputFiles!.find(({ path }) => extname(path) === extension)!.text;
  return { script: getOutput(".js"), locations: createLocationTable(getOutput(".map")) };
}
