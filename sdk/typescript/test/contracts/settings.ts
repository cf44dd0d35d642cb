// Keeps values whose form CBOR does not tell. ../released/settings-0.4.0.wasm is this file as release 0.4.0 has built it, for engine 1.

interface State {
  limit?: { amount: number } | { amount: bigint };
  price?: string | number | bigint;
  stock?: Record<string, string> | Map<string, string>;
  extra?: unknown;
}

export default class Settings {
  private state: State = {};

  setValue(name: keyof State): void {
    const stock = new Map(Array.from({ length: 200 }, (_, index) => [`product ${index}`, "available"]));
    Object.assign(this.state, { [name]: { limit: { amount: 250n }, price: 250n, stock, extra: 250n }[name] });
  }

  getForm(name: keyof State): string {
    const value = name === "limit" ? this.state.limit?.amount : this.state[name];
    return value instanceof Map ? "Map" : typeof value;
  }

  exportState(): State {
    return this.state;
  }

  static importState(state: State): Settings {
    return Object.assign(new Settings(), { state });
  }
}
