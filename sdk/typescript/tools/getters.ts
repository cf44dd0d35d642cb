// Finds the fields of a sent value's declared type that a class may implement as getters.

import ts from "typescript";

import type { GetterNode } from "../runtime/getters.js";
import { isPublic } from "./methods.js";
import { BuildError } from "./program.js";

/** Stops a generic type that expands for ever, which the build refuses later. */
const MAX_TYPE_COUNT = 1000;
const gettersByProgram = new WeakMap<ts.Program, ts.Symbol[]>();

/** Returns the getters of the instances of all classes that have sources. */
function listGetters(program: ts.Program): ts.Symbol[] {
  if (gettersByProgram.has(program)) return gettersByProgram.get(program)!;
  const getters: ts.Symbol[] = [];
  const visitNode = (node: ts.Node): void => {
    const isGetter = ts.isGetAccessor(node) && ts.isClassLike(node.parent);
    if (isGetter && !(ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Static)) {
      const symbol = program.getTypeChecker().getSymbolAtLocation(node.name);
      if (symbol) getters.push(symbol);
    }
    node.forEachChild(visitNode);
  };
  for (const file of program.getSourceFiles()) if (!file.isDeclarationFile) visitNode(file);
  gettersByProgram.set(program, getters);
  return getters;
}

/** Returns the types of the fields and of the items that a value of one of `types` can have. */
function listParts(checker: ts.TypeChecker, types: ts.Type[]): [fields: Map<string, ts.Type[]>, items: ts.Type[]] {
  const [fields, items] = [new Map<string, ts.Type[]>(), [] as ts.Type[]];
  for (const type of types) {
    if (/^(Readonly)?(Array|Set|Map)$/.test(type.getSymbol()?.name ?? "") || checker.isTupleType(type)) {
      items.push(...checker.getTypeArguments(type as ts.TypeReference));
      continue;
    }
    items.push(...checker.getIndexInfosOfType(type).map((index) => index.type));
    for (const property of type.getProperties()) {
      fields.set(property.name, [...(fields.get(property.name) ?? []), checker.getTypeOfSymbol(property)]);
    }
  }
  return [fields, items];
}

function hasParts(type: ts.Type): boolean {
  const isObject = ({ flags }: ts.Type) => !!(flags & ts.TypeFlags.Object);
  const isOpaque = type.getProperty("__reference") ?? type.getProperty("__reply") ?? type.getProperty("byteLength");
  return (type.isIntersection() ? type.types.every(isObject) : isObject(type)) && !isOpaque;
}

/** Returns the JSON of the `GetterNode`s of the array of `types`, unless none of their fields has the name of a public getter. */
export function describeGetters(program: ts.Program, types: ts.Type[]): string | undefined {
  const [checker, getters] = [program.getTypeChecker(), listGetters(program)];
  const [nodes, typeIds, indexes] = [[] as GetterNode[], new Map<ts.Type, number>(), new Map<string, number>()];
  const getTypeId = (type: ts.Type) => typeIds.get(type) ?? typeIds.set(type, typeIds.size).size - 1;
  const isGetter = (name: string) => {
    const namesakes = getters.filter((getter) => getter.name === name);
    // At run time, a private getter looks like a public one.
    const hidden = namesakes.find((getter) => !isPublic(getter));
    if (hidden && namesakes.some(isPublic)) {
      const message = `the private getter ${name} has the name of a public one that a sent type declares; rename it`;
      throw new BuildError(message, hidden.valueDeclaration);
    }
    return namesakes.some(isPublic);
  };
  const addNode = (alternatives: ts.Type[]): number => {
    const members = [...new Set(alternatives.flatMap((type) => (type.isUnion() ? type.types : [type])))].filter(
      hasParts,
    );
    const key = members.map(getTypeId).sort().join();
    if (!members.length || indexes.has(key) || nodes.length >= MAX_TYPE_COUNT) return indexes.get(key) ?? 0;
    const [index, [fields, items]] = [nodes.push([]), listParts(checker, members)];
    indexes.set(key, index);
    const fieldNodes = [...fields].map(([name, fieldTypes]): [string, number] => [name, addNode(fieldTypes)]);
    nodes[index - 1] = [[...fields.keys()].filter(isGetter), fieldNodes.filter(([, node]) => node), addNode(items)];
    return index;
  };
  const roots = getters.length > 0 ? types.map((type) => addNode([type])) : [];
  return nodes.some(([names]) => names?.length) ? JSON.stringify([roots, nodes]) : undefined;
}
