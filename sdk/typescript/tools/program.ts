// Loads and checks an author's TypeScript against this copy of the SDK.

import { existsSync } from "node:fs";
import { dirname, join, relative, resolve } from "node:path";

import ts from "typescript";

export const SDK_DIRECTORY = dirname(__dirname);
export const SDK_MODULES = { kenvat: "src/index.ts", "kenvat/testing": "testing/index.ts" };

/** A mistake in the project, which is printed without a stack trace. */
export class BuildError extends Error {
  override name = "BuildError";

  constructor(message: string, node?: ts.Node) {
    const file = node?.getSourceFile();
    const line = file ? file.getLineAndCharacterOfPosition(node!.getStart()).line + 1 : 0;
    super(file ? `${relative(".", file.fileName)}:${line}: error: ${message}` : message);
  }
}

export function isSdkFile(file: ts.SourceFile): boolean {
  return ["src", "runtime", "testing"].some((directory) =>
    resolve(file.fileName).startsWith(join(SDK_DIRECTORY, directory, "/")),
  );
}

function throwDiagnostics(diagnostics: readonly ts.Diagnostic[]): void {
  const host = { getCanonicalFileName: String, getCurrentDirectory: () => process.cwd(), getNewLine: () => "\n" };
  const format = process.stderr.isTTY ? ts.formatDiagnosticsWithColorAndContext : ts.formatDiagnostics;
  if (diagnostics.length) throw new BuildError(format(diagnostics, host));
}

function readProjectOptions(directory: string): ts.CompilerOptions {
  const path = join(directory, "tsconfig.json");
  if (!existsSync(path)) return {};
  const onUnRecoverableConfigFileDiagnostic = (diagnostic: ts.Diagnostic) => throwDiagnostics([diagnostic]);
  // The build lists its own files, so this one only prevents an error about an empty project.
  const host = {
    ...ts.sys,
    readDirectory: () => [join(directory, "contract.ts")],
    onUnRecoverableConfigFileDiagnostic,
  };
  const { options, errors } = ts.getParsedCommandLineOfConfigFile(path, {}, host)!;
  throwDiagnostics(errors);
  return options;
}

/** Applies `overrides` to the tsconfig.json in `directory`, if any. Throws the type errors of the author's files. */
export function createCheckedProgram(directory: string, files: string[], overrides: ts.CompilerOptions): ts.Program {
  const projectOptions = readProjectOptions(directory);
  const sdkPaths = Object.entries(SDK_MODULES).map(
    ([name, path]) => [name, [join(SDK_DIRECTORY, path)]] as [string, string[]],
  );
  const options: ts.CompilerOptions = {
    strict: true,
    target: ts.ScriptTarget.ES2024,
    lib: ["lib.es2024.d.ts"],
    ...projectOptions,
    paths: { ...projectOptions.paths, ...Object.fromEntries(sdkPaths) },
    // Without it, the types would not say which values may be absent.
    strictNullChecks: true,
    module: ts.ModuleKind.Preserve,
    moduleResolution: ts.ModuleResolutionKind.Bundler,
    allowImportingTsExtensions: true,
    noEmit: true,
    skipLibCheck: true,
    ...overrides,
  };
  const host = ts.createCompilerHost(options);
  const readSourceFile = host.getSourceFile.bind(host);
  // Most of the text of the standard library is comments, which nothing here reads.
  host.getSourceFile = (path, version, ...rest) => {
    const isSkipped = typeof version === "object" && /[\\/]typescript[\\/]lib[\\/]/.test(path);
    return readSourceFile(
      path,
      isSkipped ? { ...version, jsDocParsingMode: ts.JSDocParsingMode.ParseNone } : version,
      ...rest,
    );
  };
  const program = ts.createProgram(files, options, host);
  const isAuthorsFile = (file: ts.SourceFile) => !file.isDeclarationFile && !isSdkFile(file);
  const authorsFiles = program.getSourceFiles().filter(isAuthorsFile);
  throwDiagnostics([
    ...program.getOptionsDiagnostics(),
    ...authorsFiles.flatMap((file) => program.getSyntacticDiagnostics(file)),
  ]);
  throwDiagnostics(authorsFiles.flatMap((file) => program.getSemanticDiagnostics(file)));
  return program;
}

/** Returns the symbols that `path` exports, by name. */
export function listExports(program: ts.Program, path: string): Map<string, ts.Symbol> {
  const checker = program.getTypeChecker();
  const module = checker.getSymbolAtLocation(program.getSourceFile(path)!);
  return new Map(
    (module ? checker.getExportsOfModule(module) : []).map((symbol) => [symbol.name, resolveAlias(checker, symbol)]),
  );
}

export function resolveAlias(checker: ts.TypeChecker, symbol: ts.Symbol): ts.Symbol {
  return symbol.flags & ts.SymbolFlags.Alias ? checker.getAliasedSymbol(symbol) : symbol;
}
