// The globals that a contract has beyond ECMAScript.

/** Writes to the vat's log, which `kenvat logs` shows. */
declare const console: Record<"error" | "warn" | "info" | "log" | "debug", (...values: unknown[]) => void>;
declare const crypto: { getRandomValues<View extends ArrayBufferView>(view: View): View };
declare function queueMicrotask(callback: () => void): void;

/** Only UTF-8. */
declare class TextEncoder {
  encode(text?: string): Uint8Array<ArrayBuffer>;
}

/** Only UTF-8. */
declare class TextDecoder {
  decode(bytes?: ArrayBufferView | ArrayBuffer): string;
}
