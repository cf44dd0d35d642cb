// Generates the source text of random types, and of values that have them.

export interface RandomType {
  text: string;
  /** Returns an expression. A collection has many items only if it `mayBeLong`, and then its items have few. */
  createValue(mayBeLong: boolean): string;
}

const TEXTS = ['""', '"José"', '"JosÃ©"', '"a\\0b"', '"\\ufeff🎫"', '"__proto__"', '"7"', '"length"'];
const FIELD_NAMES = ["price", "fee", "José", "JosÃ©", "größe", "名"];
const BIGINTS = ["0n", "250n", "-1n", "2n ** 40n", "2n ** 53n", "2n ** 64n - 1n", "-(2n ** 64n)", "2n ** 200n"];
const NUMBERS = ["0", "250", "-1", "2 ** 40", "1.5", "-1e300", "2 ** 53 - 1"];
/** A contract can store these, but no message has them. */
const [STATE_NUMBERS, STATE_TEXTS] = [["-0", "NaN", "-Infinity", "1e16"], ['"a\\ud83c"']];
const LONG_LENGTH = 130;

export class TypeGenerator {
  /** A message has one form of integer, of list, of map and of null, so each of its types uses only one of each. */
  private choices: boolean[] = [];

  constructor(
    private seed: number,
    private readonly isState: boolean,
  ) {}

  private drawIndex(count: number): number {
    this.seed = (Math.imul(this.seed, 1664525) + 1013904223) >>> 0;
    return (this.seed >>> 8) % count;
  }

  private drawItem<Item>(items: Item[]): Item {
    return items[this.drawIndex(items.length)]!;
  }

  private chooseForm(index: number): boolean {
    return this.isState ? this.drawIndex(2) === 0 : this.choices[index]!;
  }

  private createLeaf(text: string, values: string[]): RandomType {
    return { text, createValue: () => this.drawItem(values) };
  }

  private createText(): RandomType {
    return this.createLeaf("string", [...TEXTS, ...(this.isState ? STATE_TEXTS : [])]);
  }

  private createNumber(): RandomType {
    const isBigInt = this.chooseForm(0);
    const literal = this.drawItem(isBigInt ? ["107n", "-5n"] : ["107", "0.5", "5000000000"]);
    if (this.drawIndex(4) === 0) return this.createLeaf(literal, [literal]);
    if (isBigInt) return this.createLeaf("bigint", BIGINTS);
    return this.createLeaf("number", [...NUMBERS, ...(this.isState ? STATE_NUMBERS : [])]);
  }

  private createScalar(): RandomType {
    const empty = this.chooseForm(1) ? "null" : "undefined";
    return this.drawItem([
      this.createText(),
      this.createNumber(),
      this.createNumber(),
      this.createLeaf('"é"', ['"é"']),
      this.createLeaf("boolean", ["true", "false"]),
      this.createLeaf("Uint8Array", ["new Uint8Array()", "Uint8Array.of(0, 255)"]),
      this.createLeaf(empty, [empty]),
    ]);
  }

  /** `createItem` gets whether the item may be long, and returns an expression that may use `index`. */
  private createItems(mayBeLong: boolean, createItem: (mayBeLong: boolean) => string, minLength = 0): string {
    const isLong = mayBeLong && this.drawIndex(3) === 0;
    const items = Array.from({ length: isLong ? 2 : minLength + this.drawIndex(3) }, () =>
      createItem(mayBeLong && !isLong),
    );
    const length = isLong ? LONG_LENGTH : items.length;
    return `Array.from({ length: ${length} }, (_, index): any => [${items.join()}][index % ${items.length}])`;
  }

  private createList(depth: number): RandomType {
    const [item, isSet] = [this.createType(depth), this.chooseForm(2)];
    if (!isSet && this.drawIndex(3) === 0) {
      const last = this.createType(depth);
      const createValue = (mayBeLong: boolean) =>
        `[${[item, last]
          .slice(0, 1 + this.drawIndex(2))
          .map((type) => type.createValue(mayBeLong))
          .join()}]`;
      return { text: `[${item.text}, (${last.text})?]`, createValue };
    }
    const createArray = (mayBeLong: boolean) => this.createItems(mayBeLong, (isLong) => item.createValue(isLong));
    if (!isSet) return { text: `(${item.text})[]`, createValue: createArray };
    return { text: `Set<${item.text}>`, createValue: (mayBeLong) => `new Set(${createArray(mayBeLong)})` };
  }

  private createMap(depth: number): RandomType {
    const [item, isMap, text] = [this.createType(depth), this.chooseForm(3), this.createText()];
    // In a message, only its keys tell a `Map` from an object.
    const hasTextKeys = !isMap || (this.isState && this.drawIndex(2) === 0);
    const createKey = () => (hasTextKeys ? `${text.createValue(false)} + (index > 2 ? index : "")` : "BigInt(index)");
    const createEntries = (mayBeLong: boolean) =>
      this.createItems(mayBeLong, (isLong) => `[${createKey()}, ${item.createValue(isLong)}]`, this.isState ? 0 : 1);
    const keyText = hasTextKeys ? this.drawItem(["string", "UserId"]) : "bigint";
    return {
      text: `${isMap ? "Map" : "Record"}<${keyText}, ${item.text}>`,
      createValue: (mayBeLong) => `${isMap ? "new Map" : "Object.fromEntries"}(${createEntries(mayBeLong)})`,
    };
  }

  private createFields(depth: number) {
    const names = FIELD_NAMES.filter(() => this.drawIndex(2) === 0);
    const createField = (name: string) => ({ name, type: this.createType(depth), isOptional: this.drawIndex(3) === 0 });
    return (names.length ? names : ["price"]).map(createField);
  }

  private createStruct(fields: ReturnType<typeof this.createFields>): RandomType {
    const createValue = (mayBeLong: boolean) => {
      const presentFields = fields.filter(({ isOptional }) => !isOptional || this.drawIndex(2) === 0);
      return `({ ${presentFields.map(({ name, type }) => `"${name}": ${type.createValue(mayBeLong)}`).join()} })`;
    };
    const texts = fields.map(({ name, type, isOptional }) => `"${name}"${isOptional ? "?" : ""}: ${type.text}`);
    return { text: `{ ${texts.join("; ")} }`, createValue };
  }

  private createUnion(members: RandomType[]): RandomType {
    const text = members.map((member) => `(${member.text})`).join(" | ");
    return { text, createValue: (mayBeLong) => this.drawItem(members).createValue(mayBeLong) };
  }

  private createType(depth: number): RandomType {
    const createInner = () => this.createType(depth - 1);
    const creators = [
      () => this.createScalar(),
      () => this.createUnion([this.createScalar(), this.createScalar(), this.createScalar()]),
      () => this.createList(depth - 1),
      () => this.createMap(depth - 1),
      () => this.createStruct(this.createFields(depth - 1)),
      () => this.createUnion([createInner(), createInner()]),
      () => this.createUnion([this.createList(depth - 1), this.createList(depth - 1)]),
      () => {
        const fields = this.createFields(depth - 1);
        return this.createUnion([fields.slice(0, 1), fields].map((subset) => this.createStruct(subset)));
      },
      () => (this.isState ? { ...createInner(), text: "unknown" } : createInner()),
    ];
    return this.drawItem(depth ? creators : creators.slice(0, 2))();
  }

  generateType(): RandomType {
    this.choices = Array.from({ length: 4 }, () => this.drawIndex(2) === 0);
    return this.createType(3);
  }
}
