import assert from "node:assert/strict";
import { test } from "node:test";

import type { Session } from "../src/node.js";
import { Queue } from "../src/queue.js";
import { decodeValue, encodeValue } from "../src/values.js";

test("a map with a repeated key keeps all its entries", () => {
  const [text, session] = ['{"$map":[["a",1],["a",2]]}', {} as Session];
  assert.equal(encodeValue(decodeValue(JSON.parse(text), session), session), text);
});

test("a queue keeps its order while it grows and shrinks", () => {
  const [queue, items] = [new Queue<number>(), [] as number[]];
  const takeFirst = () => [items.push(queue.first!), queue.removeFirst()];
  for (let item = 0; item < 1000; item++) {
    queue.append(item);
    if (item % 3 === 0) takeFirst();
  }
  while (queue.first !== undefined) takeFirst();
  assert.deepEqual(items, [...Array(1000).keys()]);
});
