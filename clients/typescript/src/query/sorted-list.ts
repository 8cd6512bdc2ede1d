const MAX_CHUNK_LENGTH = 256;

/**
 * Elements in ascending order of `key`, in chunks that bound the cost of an insertion. Unlike a tree,
 * it can delete many elements without a search for each.
 */
export class SortedList<T extends { readonly key: string }> {
  /** None is empty. */
  private readonly chunks: T[][] = [];

  insert(element: T): void {
    const chunkIndex = this.findChunk(element.key);
    const chunk = (this.chunks[chunkIndex] ??= []);
    chunk.splice(countBelow(chunk, element.key), 0, element);
    if (chunk.length > MAX_CHUNK_LENGTH) {
      this.chunks.splice(chunkIndex + 1, 0, chunk.splice(MAX_CHUNK_LENGTH / 2));
    }
  }

  /** The list must contain `element`. Others can have its key. */
  delete(element: T): void {
    let chunkIndex = this.findChunk(element.key);
    while (this.chunks[chunkIndex]?.includes(element) === false) {
      chunkIndex++;
    }
    this.filterChunk(chunkIndex, (other) => other !== element);
  }

  /**
   * Deletes the elements that fail `predicate`, and yields their count for each chunk. It can miss some
   * if the list changes between two steps.
   */
  *retain(predicate: (element: T) => boolean): Generator<number> {
    for (let chunkIndex = this.chunks.length - 1; chunkIndex >= 0; chunkIndex--) {
      yield this.filterChunk(chunkIndex, predicate);
    }
  }

  /** Visits the elements from the first whose key is not below `key`, while `visit` returns true. */
  visitFrom(key: string, visit: (element: T) => boolean): void {
    let chunkIndex = this.findChunk(key);
    let index = countBelow(this.chunks[chunkIndex] ?? [], key);
    for (let chunk; (chunk = this.chunks[chunkIndex]); chunkIndex++, index = 0) {
      for (; index < chunk.length; index++) {
        if (!visit(chunk[index] as T)) {
          return;
        }
      }
    }
  }

  /** Returns the number of deleted elements. */
  private filterChunk(chunkIndex: number, predicate: (element: T) => boolean): number {
    const chunk = this.chunks[chunkIndex] ?? [];
    const retained = chunk.filter(predicate);
    this.chunks.splice(chunkIndex, 1, ...(retained.length > 0 ? [retained] : []));
    return chunk.length - retained.length;
  }

  /** Returns the index of the last chunk that starts below `key`, or 0. */
  private findChunk(key: string): number {
    let low = 0;
    for (let high = this.chunks.length - 1; low < high;) {
      const middle = (low + high + 1) >>> 1;
      if ((this.chunks[middle]?.[0]?.key ?? key) < key) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}

function countBelow(elements: readonly { readonly key: string }[], key: string): number {
  let low = 0;
  for (let high = elements.length; low < high;) {
    const middle = (low + high) >>> 1;
    if ((elements[middle]?.key ?? key) < key) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}
