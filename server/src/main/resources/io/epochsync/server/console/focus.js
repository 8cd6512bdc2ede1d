/**
 * Records where the focus is. The returned function does nothing unless the page has lost the focus
 * since, as it does when the focused element is removed. It then focuses the nearest remaining
 * container with a `tabindex`, so that Tab continues from there.
 */
export function saveFocus() {
  /** @type {HTMLElement[]} */
  const containers = [];
  for (let parent = document.activeElement?.parentElement; parent; parent = parent.parentElement) {
    if (parent.hasAttribute('tabindex')) {
      containers.push(parent);
    }
  }
  return () => {
    if (document.activeElement === document.body) {
      containers.find(({ isConnected }) => isConnected)?.focus({ preventScroll: true });
    }
  };
}
