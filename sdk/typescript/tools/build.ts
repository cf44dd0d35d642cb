// Builds a contract's script module, which docs/abi.md describes. `kenvat build` runs it.

import { mkdirSync, realpathSync, writeFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";

import ts from "typescript";

import { Root } from "../runtime/roots.js";
import { bundleContract } from "./bundle.js";
import { describeInterfaces } from "./description.js";
import { findMethod, listParameters } from "./methods.js";
import { BuildError, createCheckedProgram, isSdkFile, listExports, SDK_DIRECTORY } from "./program.js";
import { ANY_TYPE, SchemaWriter } from "./schema.js";
import { appendTypeArguments, type TypeRoot } from "./type-arguments.js";
import { createCustomSection, encodeModule } from "./wasm.js";

function findContractClass(program: ts.Program, entryPath: string): { classType: ts.Type; start: ts.Signature } {
  const symbol = listExports(program, entryPath).get("default");
  const classType = symbol && program.getTypeChecker().getTypeOfSymbol(symbol);
  const [start, overload] = classType?.getConstructSignatures() ?? [];
  if (!classType || !start) throw new BuildError(`${relative(".", entryPath)} needs an \`export default class\``);
  if (overload) throw new BuildError("the contract's constructor has overloads", overload.declaration);
  return { classType, start };
}

/** Returns whether the script has the function that contains `node`. Only the SDK's unused functions are known to be absent. */
function isInScript(node: ts.Node, words: Set<string>): boolean {
  const declaration = ts.findAncestor(node, ts.isFunctionDeclaration);
  // The bundler appends a number to a name that is in use.
  const isName = (word: string) => word.replace(/\d+$/, "") === declaration?.name?.text;
  return !isSdkFile(node.getSourceFile()) || [...words].some(isName);
}

function writeSchema(program: ts.Program, entryPath: string, roots: TypeRoot[], script: string): Uint8Array {
  const [checker, words] = [program.getTypeChecker(), new Set(script.match(/[\p{ID_Continue}$]+/gu))];
  const { classType, start } = findContractClass(program, entryPath);
  const writer = new SchemaWriter(program, Root.FirstCallSite - 1 + roots.length, (name) => words.has(name));
  writer.setRoot(Root.StartParameters, writer.writeParameters(start));
  writer.setRoot(Root.RootMethods, writer.writeServedMethods(start.getReturnType()));
  const importMethod = findMethod(checker, classType, "importState");
  const state = importMethod && listParameters(checker, importMethod.signature)[0];
  const writeState = () => (state ? writer.writeParameter(state) : ANY_TYPE);
  writer.setRoot(
    Root.States,
    writer.writeTuple([
      ["runtime", () => ANY_TYPE],
      ["state", writeState],
    ]),
  );
  const exportMethod = findMethod(checker, start.getReturnType(), "exportState");
  writer.setRoot(Root.StateGetters, writer.writeGetters(exportMethod ? [exportMethod.resultType] : []));
  for (const [index, { usage, type, node }] of roots.entries()) {
    const write = {
      served: () => writer.writeServedMethods(type),
      called: () => writer.writeRemoteMethods(type),
      sent: () => writer.writeGetters([type]),
      received: () => writer.writeResult(type),
    }[usage];
    if (isInScript(node, words)) writer.setRoot(Root.FirstCallSite + index, writer.writeAt(node, write));
  }
  return writer.encode();
}

/** Returns whether the contract can export its state, and checks that this can be sent. */
function checkExportedState(program: ts.Program, rootType: ts.Type): boolean {
  const method = findMethod(program.getTypeChecker(), rootType, "exportState");
  const writer = new SchemaWriter(program, 0, () => false);
  if (method) writer.writeAt(method.signature.declaration, () => writer.writeResult(method.signature.getReturnType()));
  return !!method;
}

/** File names in errors are relative to `projectDirectory`. `engineHash` is hexadecimal. */
export async function run(
  projectDirectory: string,
  entryFile: string,
  engineHash: string,
  outputPath: string,
): Promise<void> {
  const [directory, entryPath] = [realpathSync(projectDirectory), realpathSync(entryFile)];
  const sdkFiles = ["src/globals.d.ts", "src/index.ts"].map((path) => join(SDK_DIRECTORY, path));
  const program = createCheckedProgram(directory, [entryPath, ...sdkFiles], { types: [] });
  const { start } = findContractClass(program, entryPath);
  const { roots, sources } = appendTypeArguments(program, Root.FirstCallSite);
  const runtimeNames = [...listExports(program, join(SDK_DIRECTORY, "runtime/api.ts")).keys()];
  const { script, locations } = await bundleContract({ directory, entryPath, sources, runtimeNames });
  const schema = writeSchema(program, entryPath, roots, script);
  const exportedTypes = roots
    .filter(({ usage, node }) => usage === "served" && !isSdkFile(node.getSourceFile()))
    .map(({ type }) => type);
  const sections = [
    createCustomSection("kenvat.engine", Buffer.from(engineHash, "hex")),
    createCustomSection("kenvat.script", script),
    createCustomSection("kenvat.schema", schema),
    createCustomSection("kenvat.locations", JSON.stringify(locations)),
    createCustomSection(
      "kenvat.interface",
      describeInterfaces(program, start, [start.getReturnType(), ...exportedTypes]),
    ),
    createCustomSection("kenvat.id_epoch", Uint8Array.of(1)),
  ];
  if (!checkExportedState(program, start.getReturnType()))
    sections.push(createCustomSection("kenvat.no_upgrade", Uint8Array.of(1)));
  mkdirSync(dirname(outputPath), { recursive: true });
  writeFileSync(outputPath, encodeModule(sections));
}
