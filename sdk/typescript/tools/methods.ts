// Finds the methods of an object's type.

import ts from "typescript";

import { convertToWireName } from "../runtime/names.js";
import type { HookName } from "../src/types.js";
import { BuildError } from "./program.js";

export interface Parameter {
  name: string;
  type: ts.Type;
  isOptional: boolean;
  node: ts.Node | undefined;
}

export interface Method {
  symbol: ts.Symbol;
  wireName: string;
  signature: ts.Signature;
  /** Without its promise. */
  resultType: ts.Type;
}

const MAX_METHOD_BYTES = 64;
const HOOK_NAMES: string[] = [
  "exportState",
  "handleTimer",
  "handleReply",
  "handleRelayedReply",
  "handleOffer",
  "handleGroupOffer",
  "handleOfferClosed",
  "handleUnreadableOfferClosed",
  "handleSettlementRefused",
] satisfies HookName[];

export function isPublic({ name, valueDeclaration }: ts.Symbol): boolean {
  const flags = valueDeclaration ? ts.getCombinedModifierFlags(valueDeclaration) : 0;
  return !(flags & ts.ModifierFlags.NonPublicAccessibilityModifier) && !/^(#|__[@#])/.test(name);
}

export function findMethod(checker: ts.TypeChecker, type: ts.Type, name: string): Method | undefined {
  const symbol = type.getProperty(name);
  const [signature, overload] = symbol ? checker.getTypeOfSymbol(symbol).getCallSignatures() : [];
  if (!symbol || !signature) return undefined;
  if (overload)
    throw new BuildError(`method ${name} has overloads; use a union or an optional parameter`, overload.declaration);
  const resultType = checker.getAwaitedType(signature.getReturnType()) ?? checker.getUnknownType();
  return { symbol, wireName: convertToWireName(name), signature, resultType };
}

/** Returns the methods that other vats can call. */
export function listMethods(checker: ts.TypeChecker, type: ts.Type): Method[] {
  const symbols = type.getProperties().filter((symbol) => isPublic(symbol) && !HOOK_NAMES.includes(symbol.name));
  const methods = symbols.flatMap(({ name }) => findMethod(checker, type, name) ?? []);
  for (const [index, { wireName, symbol }] of methods.entries()) {
    const isRepeated = methods.findIndex((other) => other.wireName === wireName) < index;
    if (isRepeated) throw new BuildError(`two methods are named ${wireName} on the wire`, symbol.valueDeclaration);
    if (Buffer.byteLength(wireName) > MAX_METHOD_BYTES) {
      throw new BuildError(`the name ${wireName} exceeds ${MAX_METHOD_BYTES} bytes`, symbol.valueDeclaration);
    }
  }
  return methods;
}

export function listParameters(checker: ts.TypeChecker, signature: ts.Signature): Parameter[] {
  return signature.parameters.map((symbol) => {
    const node = symbol.valueDeclaration as ts.ParameterDeclaration | undefined;
    if (node?.dotDotDotToken) throw new BuildError(`${symbol.name} is a rest parameter; declare an array`, node);
    const isOptional = !!(node?.questionToken ?? node?.initializer);
    // A destructured parameter has no name of its own.
    return {
      name: symbol.name.replace(/^__(\d+)$/, "argument$1"),
      type: checker.getTypeOfSymbol(symbol),
      isOptional,
      node,
    };
  });
}

export function hasTag(symbol: ts.Symbol | undefined, name: string): boolean {
  return !!symbol?.getJsDocTags().some((tag) => tag.name === name);
}
