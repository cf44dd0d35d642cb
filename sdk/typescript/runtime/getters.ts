// Sends the fields that a type declares, and that a class implements as getters. tools/getters.ts describes where they are.

import { host, type Schema } from "./host.js";

/** One type: its fields that may be getters, and the nodes of its fields and of its items. Nodes count from 1, and 0 has no parts. */
export type GetterNode = [names?: string[], fieldNodes?: [name: string, node: number][], itemNode?: number];

/** Beyond this, the encoder refuses a value. */
const MAX_COPY_DEPTH = 100;

function copyValue(value: unknown, nodes: GetterNode[], index: number, depth: number): unknown {
  if (!index || typeof value !== "object" || !value || host.isReference(value)) return value;
  if (depth > MAX_COPY_DEPTH) throw new TypeError("a value is cyclic, or nested too deeply");
  const [names = [], fieldNodes = [], itemNode = 0] = nodes[index - 1]!;
  const copyItem = (item: unknown) => copyValue(item, nodes, itemNode, depth + 1);
  if (Array.isArray(value)) return value.map(copyItem);
  if (value instanceof Set) return new Set([...value].map(copyItem));
  if (value instanceof Map) return new Map([...value].map(([key, item]) => [copyItem(key), copyItem(item)]));
  if (Object.prototype.toString.call(value) !== "[object Object]") return value;
  const getters = names.filter((name) => name in value && !Object.hasOwn(value, name));
  const fields = [...Object.keys(value), ...getters].map((name): [string, unknown] => {
    const node = fieldNodes.find(([fieldName]) => fieldName === name)?.[1] ?? itemNode;
    return [name, copyValue(Reflect.get(value, name), nodes, node, depth + 1)];
  });
  // Another class can have a method with a getter's name.
  return Object.fromEntries(fields.filter(([name, part]) => typeof part !== "function" || !getters.includes(name)));
}

/** Returns copies of `values` that have their declared getters as ordinary fields. Without a `description`, there are none. */
export function readGetters(values: unknown[], description: Schema): unknown[] {
  if (!description) return values;
  const [roots, nodes] = JSON.parse(host.readName(description)) as [number[], GetterNode[]];
  return values.map((value, position) => copyValue(value, nodes, roots[position] ?? 0, 0));
}

/** Like `readGetters`, for what a method has returned. */
export function readResultGetters(result: unknown, description: Schema): unknown {
  const copyResult = (value: unknown) => readGetters([value], description)[0];
  const isThenable =
    !host.isReference(result) && typeof (result as { then?: unknown } | undefined)?.then === "function";
  return isThenable ? Promise.resolve(result).then(copyResult) : copyResult(result);
}
