// Finds the fields of a result's declared type that a class may implement as getters.

import ts from "typescript";

import { isPublic } from "./methods.js";
import { BuildError } from "./program.js";

/** Stops a generic type that expands for ever, which the build refuses later. */
const MAX_TYPE_COUNT = 2000;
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

function addFieldNames(checker: ts.TypeChecker, type: ts.Type, names: Set<string>, visitedTypes: Set<ts.Type>): void {
  if (visitedTypes.has(type) || visitedTypes.size >= MAX_TYPE_COUNT || type.getProperty("__reference")) return;
  visitedTypes.add(type);
  const addType = (part: ts.Type) => addFieldNames(checker, part, names, visitedTypes);
  if (type.isUnion()) return type.types.forEach(addType);
  if (!(type.flags & ts.TypeFlags.Object || type.isIntersection())) return;
  const isCollection = /^(Readonly)?(Array|Set|Map)$|^Uint8Array$/.test(type.getSymbol()?.name ?? "");
  if (isCollection || checker.isTupleType(type)) {
    if (type.getSymbol()?.name !== "Uint8Array") checker.getTypeArguments(type as ts.TypeReference).forEach(addType);
    return;
  }
  for (const index of checker.getIndexInfosOfType(type)) addType(index.type);
  for (const property of type.getProperties()) {
    names.add(property.name);
    addType(checker.getTypeOfSymbol(property));
  }
}

/** Returns the names that `type` declares at any level, and that are those of public getters. */
export function listDeclaredGetters(program: ts.Program, type: ts.Type): string[] {
  const [allGetters, names] = [listGetters(program), new Set<string>()];
  if (allGetters.length > 0) addFieldNames(program.getTypeChecker(), type, names, new Set());
  const getters = allGetters.filter(({ name }) => names.has(name));
  const publicNames = new Set(getters.filter(isPublic).map(({ name }) => name));
  // At run time, a private getter looks like a public one.
  const hidden = getters.find((getter) => !isPublic(getter) && publicNames.has(getter.name));
  if (hidden) {
    const message = `the private getter ${hidden.name} has the name of a public one that a result declares; rename it`;
    throw new BuildError(message, hidden.valueDeclaration);
  }
  return [...publicNames];
}
