// Finds the calls of the SDK's functions that need types at run time, and appends the negated roots of those types as arguments.

import { join, resolve } from "node:path";

import ts from "typescript";

import { listExports, resolveAlias, SDK_DIRECTORY } from "./program.js";

export interface TypeRoot {
  /** Whether the vat serves the methods of `type`, calls them, or sends or receives a value of it. */
  usage: "served" | "called" | "sent" | "received";
  type: ts.Type;
  node: ts.Node;
}

/** The usages of each function's roots. `served` and `sent` apply to its last argument, and the others to its result. */
const FUNCTIONS: Record<string, TypeRoot["usage"][]> = {
  exportObject: ["served", "called"],
  restoreObject: ["served", "called"],
  castReference: ["called"],
  getRootReference: ["called"],
  decodeResponse: ["received"],
  sendReply: ["sent"],
};

export interface TypeArguments {
  /** They are numbered from the `firstRoot` of `appendTypeArguments`. */
  roots: TypeRoot[];
  /** The new text of each changed file, by its absolute path. Its lines are the same. */
  sources: Map<string, string>;
}

export function appendTypeArguments(program: ts.Program, firstRoot: number): TypeArguments {
  const checker = program.getTypeChecker();
  const sdkExports = listExports(program, join(SDK_DIRECTORY, "runtime/api.ts"));
  const functions = new Map(Object.entries(FUNCTIONS).map(([name, usages]) => [sdkExports.get(name), usages]));
  const [roots, sources] = [[] as TypeRoot[], new Map<string, string>()];
  const addRoot = (root: TypeRoot) => firstRoot + roots.push(root) - 1;

  const findCalls = (node: ts.Node, insertions: [position: number, text: string][]): void => {
    node.forEachChild((child) => findCalls(child, insertions));
    if (!ts.isCallExpression(node)) return;
    const symbol = checker.getSymbolAtLocation(node.expression);
    const usages = symbol && functions.get(resolveAlias(checker, symbol));
    if (!usages) return;
    const signature = checker.getResolvedSignature(node)!;
    const indexes = usages.map((usage) => {
      const type =
        usage === "served" || usage === "sent"
          ? checker.getTypeOfSymbol(signature.parameters.at(-1)!)
          : signature.getReturnType();
      return -addRoot({ usage, type, node });
    });
    const needsComma = node.arguments.length > 0 && !node.arguments.hasTrailingComma;
    insertions.push([node.end - 1, `${needsComma ? ", " : ""}${indexes.join(", ")}`]);
  };

  const mentionsFunction = new RegExp(Object.keys(FUNCTIONS).join("|"));
  for (const file of program.getSourceFiles()) {
    const path = resolve(file.fileName);
    if (file.isDeclarationFile || path.startsWith(join(SDK_DIRECTORY, "runtime/")) || !mentionsFunction.test(file.text))
      continue;
    const insertions: [number, string][] = [];
    findCalls(file, insertions);
    sources.set(
      path,
      insertions.reduceRight(
        (text, [position, inserted]) => text.slice(0, position) + inserted + text.slice(position),
        file.text,
      ),
    );
  }
  return { roots, sources };
}
