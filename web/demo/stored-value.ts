import { updatePage } from '#console/view.js';

/** A JSON value in `localStorage`. Each change updates the page. */
export class StoredValue<Value> {
  /** False while the value exceeds the storage quota, so that a reload would lose it. */
  isStored = true;

  constructor(
    private readonly name: string,
    private value: Value,
  ) {
    const json = localStorage.getItem(name);
    if (json !== null) {
      this.value = JSON.parse(json) as Value;
    }
  }

  getValue(): Value {
    return this.value;
  }

  setValue(value: Value): void {
    this.value = value;
    try {
      localStorage.setItem(this.name, JSON.stringify(value));
      this.isStored = true;
    } catch {
      // The previous value may hold text that has to be erased.
      localStorage.removeItem(this.name);
      this.isStored = false;
    }
    updatePage();
  }
}
