const actionsBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Returns a function that takes the action off again. Thousands of tails may share a signal, and Node.js warns of more than ten listeners. */
export function onAbort(signal: AbortSignal, action: () => void): () => void {
  const actions = actionsBySignal.get(signal) ?? new Set();
  if (!actionsBySignal.has(signal)) {
    actionsBySignal.set(signal, actions);
    signal.addEventListener("abort", () => actions.forEach((each) => each()), { once: true });
  }
  actions.add(action);
  return () => actions.delete(action);
}
