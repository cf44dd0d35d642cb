/** A first-in, first-out queue. Removing the first entry of a large array or `Map` takes time in proportion to its size. */
export class Queue<Item> {
  #items: Item[] = [];
  #firstIndex = 0;

  get first(): Item | undefined {
    return this.#items[this.#firstIndex];
  }

  append(item: Item): void {
    this.#items.push(item);
  }

  removeFirst(): void {
    if (2 * ++this.#firstIndex >= this.#items.length)
      [this.#items, this.#firstIndex] = [this.#items.slice(this.#firstIndex), 0];
  }
}
