/** First in, first out. An array's own `shift` copies a long array each time. */
export class Queue<Item> {
  #incoming: Item[] = [];

  /** The oldest is last. */
  #outgoing: Item[] = [];

  get length(): number {
    return this.#incoming.length + this.#outgoing.length;
  }

  push(item: Item): void {
    this.#incoming.push(item);
  }

  peek(): Item | undefined {
    return this.#outgoing.at(-1) ?? this.#incoming[0];
  }

  shift(): Item | undefined {
    if (this.#outgoing.length === 0) [this.#outgoing, this.#incoming] = [this.#incoming.reverse(), this.#outgoing];
    return this.#outgoing.pop();
  }

  /** Asks about each item once, from the oldest on, and removes those that are not to stay. */
  keep(stays: (item: Item) => boolean): void {
    this.#incoming = this.#outgoing.reverse().concat(this.#incoming).filter(stays);
    this.#outgoing = [];
  }
}
