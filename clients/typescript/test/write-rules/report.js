/** The steps, violations and event counts of one seed. */
export class Report {
  steps = [];
  /** The first violation of each property. */
  violations = new Map();
  eventCounts = new Map();

  constructor(seed) {
    this.seed = seed;
  }

  addStep(description) {
    this.steps.push(description);
  }

  countEvent(name) {
    this.eventCounts.set(name, (this.eventCounts.get(name) ?? 0) + 1);
  }

  addViolation(property, detail) {
    if (!this.violations.has(property)) {
      const text = `${property}: ${typeof detail === 'string' ? detail : JSON.stringify(detail)}`;
      this.violations.set(property, text);
      this.addStep(`VIOLATION ${text}`);
    }
  }
}
