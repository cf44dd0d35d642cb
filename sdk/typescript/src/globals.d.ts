// The globals that a contract has beyond ECMAScript.

/** Writes to the vat's log, which `kenvat logs` shows. */
declare const console: Record<"error" | "warn" | "info" | "log" | "debug", (...values: unknown[]) => void>;
declare const crypto: { getRandomValues<View extends ArrayBufferView>(view: View): View };
declare function queueMicrotask(callback: () => void): void;

/** Only UTF-8. */
declare class TextEncoder {
  encode(text?: string): Uint8Array<ArrayBuffer>;
  encodeInto(text: string, output: Uint8Array): { read: number; written: number };
}

/** Only UTF-8. */
declare class TextDecoder {
  constructor(label?: string, options?: { fatal?: boolean; ignoreBOM?: boolean });
  decode(bytes?: ArrayBufferView | ArrayBuffer, options?: { stream?: boolean }): string;
}
