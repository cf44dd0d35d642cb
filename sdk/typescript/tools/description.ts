// Writes the `kenvat.interface` section, which `kenvat describe` shows. docs/abi.md has its format.

import ts from "typescript";

import { findMethod, listMethods, listParameters, type Method, type Parameter } from "./methods.js";
import { isSdkFile } from "./program.js";
import { SchemaWriter } from "./schema.js";

const FORMAT_FLAGS = ts.TypeFormatFlags.NoTruncation | ts.TypeFormatFlags.UseAliasDefinedOutsideCurrentScope;

/** It also refuses a result that cannot be sent. `start` is the contract's constructor. */
export function describeInterfaces(program: ts.Program, start: ts.Signature, servedTypes: ts.Type[]): string {
  const checker = program.getTypeChecker();
  const writer = new SchemaWriter(program, 0, () => false);
  const formatType = (type: ts.Type, flags = 0) => checker.typeToString(type, undefined, FORMAT_FLAGS | flags);
  const getSummary = (source: ts.Symbol | ts.Signature) =>
    ts
      .displayPartsToString(source.getDocumentationComment(checker))
      .split(/\r?\n\s*\n/)[0]!
      .replace(/\s+/g, " ");
  const describeField = (name: string, type: ts.Type, isOptional: boolean) => {
    const text = formatType(type);
    return { name, type: isOptional && !text.endsWith(" | undefined") ? `${text} | undefined` : text };
  };
  const describeParameter = (parameter: Parameter) => {
    writer.writeParameter(parameter);
    return describeField(parameter.name, parameter.type, parameter.isOptional);
  };
  const describeMethod = (name: string, { symbol, wireName, signature, resultType }: Method) => {
    const parameters = listParameters(checker, signature).map(describeParameter);
    writer.writeAt(signature.declaration, () => writer.writeResult(resultType));
    return { interface: name, method: wireName, parameters, result: formatType(resultType), doc: getSummary(symbol) };
  };

  const startParameters = listParameters(checker, start).map(describeParameter);
  const result = formatType(start.getReturnType());
  const lines: object[] = [
    { interface: "(start)", method: "constructor", parameters: startParameters, result, doc: getSummary(start) },
  ];
  for (const type of new Set(servedTypes)) {
    const name = /^[\w$]+/.exec(formatType(type))?.[0] ?? "(object)";
    lines.push(...listMethods(checker, type).map((method) => describeMethod(name, method)));
    const offerMethod = findMethod(checker, type, "handleOffer");
    const doc = "Called by the escrow. Pass this object to a purse's make_offer.";
    if (offerMethod)
      lines.push({ ...describeMethod(name, offerMethod), doc: `${doc} ${getSummary(offerMethod.symbol)}`.trim() });
  }

  for (const type of new Set(
    writer.listWrittenTypes().map((written) => (written.aliasSymbol ? written : written.getNonNullableType())),
  )) {
    const symbol = type.aliasSymbol ?? type.getSymbol();
    const file = symbol?.declarations?.[0]?.getSourceFile();
    const isOwnType =
      file && !isSdkFile(file) && !program.isSourceFileDefaultLibrary(file) && !symbol!.name.startsWith("__");
    if (!isOwnType || type.getProperty("__reference") || type.isLiteral()) continue;
    const header = { type: formatType(type), doc: getSummary(symbol!) };
    if (type.isUnion()) {
      const formatVariant = (variant: ts.Type) =>
        variant.isLiteral() ? JSON.stringify(variant.value) : formatType(variant);
      lines.push({ ...header, variants: type.types.map(formatVariant) });
    } else if (checker.isArrayLikeType(type) || type.getStringIndexType() || !(type.flags & ts.TypeFlags.Object)) {
      lines.push({ ...header, variants: [formatType(type, ts.TypeFormatFlags.InTypeAlias)] });
    } else {
      const describeProperty = (property: ts.Symbol) =>
        describeField(property.name, checker.getTypeOfSymbol(property), false);
      lines.push({ ...header, fields: type.getProperties().map(describeProperty) });
    }
  }
  return lines.map((line) => `${JSON.stringify(line)}\n`).join("");
}
