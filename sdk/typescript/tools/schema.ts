// Writes declared types as the 32-bit words against which the engine checks what a contract receives.
//
// Word 0 is unused, and the roots follow it. A type is a `Kind` and its operands, a list is a count and its records, and a
// name is a word for the engine, a length and bytes. All are named by their offsets. engine/src/schema.rs reads them.

import { join } from "node:path";

import ts from "typescript";

import { describeGetters } from "./getters.js";
import { findMethod, hasTag, isPublic, listMethods, listParameters, type Parameter } from "./methods.js";
import { BuildError, listExports, SDK_DIRECTORY } from "./program.js";

const enum Kind {
  Ignored = 1,
  Null,
  Undefined,
  Boolean,
  Number,
  Integer,
  BigInt,
  Unsigned,
  Text,
  Bytes,
  BooleanLiteral,
  NumberLiteral,
  TextLiteral,
  Array,
  Set,
  Map,
  Record,
  Tuple,
  Struct,
  Union,
  Reference,
  Fallible,
  Reply,
  BigIntLiteral,
}

/** A function stands for a word that can be known only once its record has an offset, as in a recursive type. */
type Operand = number | (() => number);
type Field = [name: string, writeType: () => number];

export const ANY_TYPE = 0;
const [POSITIONAL_FLAG, EXTENSIBLE_FLAG, URGENT_FLAG, KEYED_FLAG] = [1, 2, 4, 256];
/** In the option of a served method, it marks the description of its result's getters. A remote one has that of its arguments times the factor. */
const [GETTERS_FLAG, GETTERS_FACTOR] = [2 ** 31, 512];
/** Stops a generic type that expands for ever. */
const MAX_TYPE_DEPTH = 200;
/** In the order of `ADAPTERS` in runtime/agent.ts. */
const AGENT_METHODS = [
  "handle_offer",
  "handle_offer_closed",
  "handle_settlement_refused",
  "handle_group_offer",
] as const;

/** Returns whether `type` is `string`, with or without a brand. */
function isAnyString(type: ts.Type): boolean {
  const members = type.isIntersection() ? type.types.filter(({ flags }) => !(flags & ts.TypeFlags.Object)) : [type];
  return members.every(({ flags }) => flags & ts.TypeFlags.String);
}

export class SchemaWriter {
  private readonly words: number[];
  private readonly checker: ts.TypeChecker;
  private readonly names = new Map<string, number>();
  /** The records without a deferred operand, by their words. */
  private readonly constantRecords = new Map<string, number>();
  private readonly typeOffsets = new Map<ts.Type, number>();
  private readonly remoteOffsets = new Map<ts.Type, number>();
  /** The declarations whose types are being written, the innermost last. */
  private readonly nodes: (ts.Node | undefined)[] = [];

  /**
   * A reference gets only the methods for which `isCalled` holds, because the schema is part of each vat's heap.
   * With `isParameterCheck`, it also refuses the types that only a result may have.
   */
  constructor(
    private readonly program: ts.Program,
    rootCount: number,
    private readonly isCalled: (name: string) => boolean,
    private readonly isParameterCheck = false,
  ) {
    this.checker = program.getTypeChecker();
    this.words = new Array<number>(1 + rootCount).fill(0);
  }

  setRoot(index: number, offset: number): void {
    this.words[index] = offset;
  }

  encode(): Uint8Array {
    const bytes = Buffer.alloc(4 * this.words.length);
    this.words.forEach((word, index) => bytes.writeUInt32LE(word >>> 0, 4 * index));
    return bytes;
  }

  listWrittenTypes(): ts.Type[] {
    return [...this.typeOffsets.keys()];
  }

  /** Makes the errors of `write` point to `node`. */
  writeAt(node: ts.Node | undefined, write: () => number): number {
    if (this.nodes.push(node) > MAX_TYPE_DEPTH) this.throwError(`a type is nested more than ${MAX_TYPE_DEPTH} levels`);
    const offset = write();
    this.nodes.pop();
    return offset;
  }

  private throwError(message: string): never {
    throw new BuildError(
      message,
      this.nodes.findLast((node) => node && !node.getSourceFile().isDeclarationFile),
    );
  }

  private writeRecord(operands: Operand[], handleOffset?: (offset: number) => void): number {
    const key = operands.every((operand) => typeof operand === "number") ? operands.join() : undefined;
    const offset = this.constantRecords.get(key!) ?? this.words.length;
    handleOffset?.(offset);
    if (offset < this.words.length) return offset;
    if (key) this.constantRecords.set(key, offset);
    this.words.length += operands.length;
    operands.forEach(
      (operand, index) => (this.words[offset + index] = typeof operand === "number" ? operand : operand()),
    );
    return offset;
  }

  private writeName(name: string): number {
    if (!this.names.has(name)) {
      const length = Buffer.byteLength(name);
      const bytes = Buffer.alloc(4 * Math.ceil(length / 4));
      bytes.write(name);
      this.names.set(name, this.words.length);
      this.words.push(
        0,
        length,
        ...Array.from({ length: bytes.length / 4 }, (_, index) => bytes.readUInt32LE(4 * index)),
      );
    }
    return this.names.get(name)!;
  }

  private listFieldOperands(fields: Field[]): Operand[] {
    return [fields.length, ...fields.flatMap(([name, writeType]) => [() => this.writeName(name), writeType])];
  }

  writeTuple(fields: Field[]): number {
    return this.writeRecord([Kind.Tuple, ...this.listFieldOperands(fields)]);
  }

  writeParameter(parameter: Parameter): number {
    const { type, isOptional, node } = parameter;
    if (!this.isParameterCheck) new SchemaWriter(this.program, 0, () => false, true).writeParameter(parameter);
    const fullType = isOptional ? this.checker.getNullableType(type, ts.TypeFlags.Undefined) : type;
    return this.writeAt(node, () => this.writeType(fullType));
  }

  writeParameters(signature: ts.Signature): number {
    const parameters = listParameters(this.checker, signature);
    return this.writeTuple(parameters.map((parameter) => [parameter.name, () => this.writeParameter(parameter)]));
  }

  /** Writes where sent values of `types` may have getters. Returns 0 if they have none. */
  writeGetters(types: ts.Type[]): number {
    const description = describeGetters(this.program, types);
    return description ? this.writeName(description) : 0;
  }

  writeResult(type: ts.Type): number {
    return type.flags & (ts.TypeFlags.Void | ts.TypeFlags.Never)
      ? this.writeRecord([Kind.Ignored])
      : this.writeType(type);
  }

  writeType(type: ts.Type): number {
    if (type.flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown)) return ANY_TYPE;
    const setOffset = (offset: number) => this.typeOffsets.set(type, offset);
    return (
      this.typeOffsets.get(type) ?? this.writeAt(undefined, () => this.writeRecord(this.listOperands(type), setOffset))
    );
  }

  private listOperands(type: ts.Type): Operand[] {
    const { checker } = this;
    if (type.flags & ts.TypeFlags.Boolean) return [Kind.Boolean];
    if (type.isUnion()) {
      // Null precedes an empty `Reply`.
      const members = type.types.toSorted(
        (left, right) => (right.flags & ts.TypeFlags.Null) - (left.flags & ts.TypeFlags.Null),
      );
      return [Kind.Union, members.length, ...members.map((member) => () => this.writeType(member))];
    }
    if (type.getProperty("__reference")) return [Kind.Reference, () => this.writeRemoteMethods(type)];
    if (type.getProperty("__reply")) return [Kind.Reply];
    if (type.getProperty("__response")) this.throwError("a Response cannot be sent or stored; use decodeResponse");
    if (type.getProperty("__unsigned")) return [Kind.Unsigned];
    if (type.getProperty("__integer")) return [Kind.Integer];
    const brandedType = type.isIntersection()
      ? type.types.find((member) => !(member.flags & ts.TypeFlags.Object))
      : undefined;
    if (brandedType) return this.listOperands(brandedType);
    if (type.flags & ts.TypeFlags.Object || type.isIntersection()) return this.listObjectOperands(type);
    if (type.isStringLiteral()) return [Kind.TextLiteral, () => this.writeName(type.value)];
    if (type.isNumberLiteral()) return [Kind.NumberLiteral, ...new Uint32Array(Float64Array.of(type.value).buffer)];
    if (type.flags & ts.TypeFlags.BigIntLiteral) {
      const { negative, base10Value } = (type as ts.BigIntLiteralType).value;
      const digits = `${negative ? "-" : ""}${base10Value}`;
      if (BigInt(base10Value) < 2n ** 64n) return [Kind.BigIntLiteral, () => this.writeName(digits)];
    }
    if (type.flags & ts.TypeFlags.BooleanLiteral)
      return [Kind.BooleanLiteral, Number(checker.typeToString(type) === "true")];
    const kinds = [
      [ts.TypeFlags.Null, Kind.Null],
      [ts.TypeFlags.Undefined | ts.TypeFlags.Void, Kind.Undefined],
      [ts.TypeFlags.Number, Kind.Number],
      [ts.TypeFlags.BigInt, Kind.BigInt],
      [ts.TypeFlags.String, Kind.Text],
    ] as const;
    if (type.flags & ts.TypeFlags.Never) return [Kind.Union, 0];
    const kind = kinds.find(([flags]) => type.flags & flags)?.[1];
    return [kind ?? this.throwError(`the type ${checker.typeToString(type)} cannot be checked at run time`)];
  }

  private listObjectOperands(type: ts.Type): Operand[] {
    const { checker } = this;
    const typeArguments = (type as ts.TypeReference).target ? checker.getTypeArguments(type as ts.TypeReference) : [];
    const writers = typeArguments.map((argument) => () => this.writeType(argument));
    if (checker.isArrayType(type)) return [Kind.Array, writers[0]!];
    if (checker.isTupleType(type)) {
      const { combinedFlags, fixedLength } = (type as ts.TupleTypeReference).target;
      if (combinedFlags & ts.ElementFlags.Variable) this.throwError("a tuple with a rest element cannot be checked");
      return [
        Kind.Tuple,
        ...this.listFieldOperands(writers.slice(0, fixedLength).map((write, index) => [`item ${index}`, write])),
      ];
    }
    const symbol = type.getSymbol();
    const isBuiltIn = symbol?.declarations?.some((node) =>
      this.program.isSourceFileDefaultLibrary(node.getSourceFile()),
    );
    const builtInName = isBuiltIn ? symbol!.name.replace(/^Readonly/, "") : undefined;
    if (builtInName === "Uint8Array") return [Kind.Bytes];
    if (builtInName === "Set") return [Kind.Set, writers[0]!];
    if (builtInName === "Map") return [Kind.Map, writers[0]!, writers[1]!];

    const properties = type.getProperties();
    const isFunction = (candidate: ts.Type) => checker.getNonNullableType(candidate).getCallSignatures().length > 0;
    const isData = (property: ts.Symbol) => isPublic(property) && !isFunction(checker.getTypeOfSymbol(property));
    if (isFunction(type) || !properties.every(isData)) {
      this.throwError(
        `the type ${checker.typeToString(type)} has methods or private members, so it cannot be sent. ` +
          "Send plain data, or a reference from exportObject, whose type is Remote<Class>",
      );
    }
    const accessor = properties.find(
      ({ flags, valueDeclaration }) =>
        flags & ts.SymbolFlags.Accessor && valueDeclaration && ts.isClassLike(valueDeclaration.parent),
    );
    if (accessor) {
      this.throwError(
        `the type ${checker.typeToString(type)} has the getter ${accessor.name}, so it cannot be sent. ` +
          "Send plain data, with an ordinary field in its place",
      );
    }
    const [index, ...otherIndexes] = checker.getIndexInfosOfType(type);
    if (index) {
      // The keys of a result may have a pattern, which is not checked.
      const isKeyValid = this.isParameterCheck
        ? isAnyString(index.keyType)
        : !(index.keyType.flags & ts.TypeFlags.Number);
      if (properties.length || otherIndexes.length || !isKeyValid) {
        this.throwError(
          `the type ${checker.typeToString(type)} must be a Record<string, T>, a Map, or have no index signature`,
        );
      }
      return [Kind.Record, () => this.writeType(index.type)];
    }
    const isTagged = (name: string) => hasTag(symbol, name) || hasTag(type.aliasSymbol, name);
    const flags = (isTagged("positional") ? POSITIONAL_FLAG : 0) | (isTagged("extensible") ? EXTENSIBLE_FLAG : 0);
    const writeProperty = (property: ts.Symbol) => () =>
      this.writeAt(property.valueDeclaration, () => this.writeType(checker.getTypeOfSymbol(property)));
    const fields = properties.map((property): Field => [property.name, writeProperty(property)]);
    // The engine writes to the third word, so no two records may share it.
    return [Kind.Struct, flags, () => 0, ...this.listFieldOperands(fields)];
  }

  private listMethodOperands(scriptName: string, wireName: string, writeType: () => number, option: number): Operand[] {
    return [() => this.writeName(scriptName), () => this.writeName(wireName), writeType, option];
  }

  /** Writes the methods that a script can call on a reference of `type`, with the types of their results. */
  writeRemoteMethods(type: ts.Type): number {
    if (this.remoteOffsets.has(type)) return this.remoteOffsets.get(type)!;
    const methods = listMethods(this.checker, type).filter(({ symbol }) => this.isCalled(symbol.name));
    const records = methods.map(({ symbol, wireName, signature, resultType }) => {
      const writeResult = () => this.writeAt(symbol.declarations?.[0], () => this.writeResult(resultType));
      const flags = (hasTag(symbol, "urgent") ? URGENT_FLAG : 0) | (hasTag(symbol, "keyed") ? KEYED_FLAG : 0);
      const getters = this.writeGetters(
        signature.parameters.map((parameter) => this.checker.getTypeOfSymbol(parameter)),
      );
      return this.listMethodOperands(symbol.name, wireName, writeResult, flags + getters * GETTERS_FACTOR);
    });
    return this.writeRecord([records.length, ...records.flat()], (offset) => this.remoteOffsets.set(type, offset));
  }

  /** Writes the methods that an object of `type` serves, with their parameters. */
  writeServedMethods(type: ts.Type): number {
    if (
      type.isUnion() ||
      type.getProperty("__reference") ||
      !(type.flags & ts.TypeFlags.Object || type.isIntersection())
    ) {
      this.throwError(
        `expected an instance of a class or an object literal, found the type ${this.checker.typeToString(type)}`,
      );
    }
    const records = listMethods(this.checker, type).map(({ symbol, wireName, signature, resultType }) => {
      const getters = this.writeGetters([resultType]);
      const option = getters && GETTERS_FLAG + getters;
      return this.listMethodOperands(symbol.name, wireName, () => this.writeParameters(signature), option);
    });
    if (findMethod(this.checker, type, "handleOffer")) records.push(...this.listAgentMethods(type));
    return this.writeRecord([records.length, ...records.flat()]);
  }

  private listAgentMethods(type: ts.Type): Operand[][] {
    const findData = (name: string, index: number) => {
      const method = findMethod(this.checker, type, name);
      return method && listParameters(this.checker, method.signature)[index];
    };
    const [offerData, groupData] = [findData("handleOffer", 1), findData("handleGroupOffer", 1)];
    const closureData = findData("handleOfferClosed", 2);
    const sdkTypes = listExports(this.program, join(SDK_DIRECTORY, "src/rights.ts"));
    const writeSdkType = (name: string) => () =>
      this.writeType(this.checker.getDeclaredTypeOfSymbol(sdkTypes.get(name)!));
    const writeKind =
      (kind: Kind, ...operands: Operand[]) =>
      () =>
        this.writeRecord([kind, ...operands]);
    // The data must have the type of one of `alternatives`, of which the first that loses nothing is used.
    const writeData = (alternatives: Parameter[]) => {
      const writers = alternatives
        .filter((data, index) => alternatives.findIndex(({ type }) => type === data.type) === index)
        .map((data) => () => this.writeParameter(data));
      if (!writers.length) return writeKind(Kind.Ignored);
      return writeKind(Kind.Fallible, writers[1] ? writeKind(Kind.Union, writers.length, ...writers) : writers[0]!);
    };
    const offerParameters = { escrow: writeKind(Kind.Reference, 0), offer: writeSdkType("Offer") };
    // A hook may declare a supertype of another hook's data, such as some of its fields. One without that parameter checks it for the others.
    const isSubtype = (other: Parameter, data: Parameter) =>
      !(other.type.flags & ts.TypeFlags.Any) && this.checker.isTypeAssignableTo(other.type, data.type);
    const addSubtypes = (data: Parameter, others: (Parameter | undefined)[]) => [
      ...others.filter((other): other is Parameter => !!other && isSubtype(other, data)),
      data,
    ];
    const offerTypes = offerData ? [offerData] : closureData ? addSubtypes(closureData, [groupData]) : [];
    const groupTypes = groupData ? addSubtypes(groupData, [offerData]) : offerTypes;
    const acceptedTypes = offerTypes.length ? [...offerTypes, ...groupTypes] : [];
    const needsOwnType = closureData && !acceptedTypes.every((data) => isSubtype(data, closureData));
    const closureTypes = needsOwnType ? addSubtypes(closureData, acceptedTypes) : acceptedTypes;
    const parameters: Record<(typeof AGENT_METHODS)[number], Record<string, () => number>> = {
      handle_offer: { ...offerParameters, data: writeData(offerTypes) },
      handle_group_offer: { ...offerParameters, data: writeData(groupTypes) },
      handle_offer_closed: {
        id: writeKind(Kind.Unsigned),
        reason: writeSdkType("CloseReason"),
        data: writeData(closureTypes),
      },
      handle_settlement_refused: { id: writeSdkType("Items"), reason: writeKind(Kind.Text) },
    };
    return AGENT_METHODS.map((name, index) =>
      this.listMethodOperands(name, name, () => this.writeTuple(Object.entries(parameters[name])), index + 1),
    );
  }
}
