import { createHash } from 'node:crypto';

/** Pseudorandom choices that depend only on the seed and the number of earlier choices. */
export class Random {
  #seed;
  #count = 0;

  constructor(seed) {
    this.#seed = seed;
  }

  nextHex() {
    return createHash('sha256').update(`${this.#seed}/${this.#count++}`).digest('hex').slice(0, 12);
  }

  nextIndex(length) {
    return parseInt(this.nextHex(), 16) % length;
  }

  nextBoolean(truePercent = 50) {
    return this.nextIndex(100) < truePercent;
  }

  /** Returns `undefined` if `elements` is empty. */
  pickElement(elements) {
    return elements[this.nextIndex(elements.length)];
  }

  /** Returns a key of `weights`, whose values are integers. */
  pickWeighted(weights) {
    return this.pickElement(
      Object.entries(weights).flatMap(([name, weight]) => Array(weight).fill(name)),
    );
  }
}
