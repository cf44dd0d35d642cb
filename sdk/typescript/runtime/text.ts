// `TextEncoder` and `TextDecoder` of the WHATWG Encoding Standard, for UTF-8 only.

import { host } from "./host.js";

const UTF8_LABELS = ["utf-8", "utf8", "unicode-1-1-utf-8", "unicode11utf8", "unicode20utf8", "x-unicode20utf8"];
const BYTE_ORDER_MARK = 0xfeff;

export function viewBytes(view: ArrayBufferView): Uint8Array {
  return new Uint8Array(view.buffer, view.byteOffset, view.byteLength);
}

export class TextEncoder {
  get encoding(): string {
    return "utf-8";
  }

  encode(text: unknown = ""): Uint8Array {
    return host.encodeText(String(text).toWellFormed());
  }

  encodeInto(text: string, output: Uint8Array): { read: number; written: number } {
    const bytes = this.encode(text.slice(0, output.length + 1));
    const [encodedText, written] = host.decodeText(bytes.subarray(0, output.length), true);
    output.set(bytes.subarray(0, written));
    return { read: encodedText.length, written };
  }
}

export class TextDecoder {
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  /** The incomplete character at the end of a stream's last chunk. */
  #pendingBytes: Uint8Array | undefined;
  #hasStreamedText = false;

  constructor(label: unknown = "utf-8", options?: { fatal?: boolean; ignoreBOM?: boolean } | null) {
    if (!UTF8_LABELS.includes(String(label).trim().toLowerCase())) {
      throw new RangeError(`TextDecoder supports only UTF-8, not the encoding "${String(label)}"`);
    }
    [this.fatal, this.ignoreBOM] = [!!options?.fatal, !!options?.ignoreBOM];
  }

  get encoding(): string {
    return "utf-8";
  }

  decode(input: ArrayBufferView | ArrayBuffer = new Uint8Array(), options?: { stream?: boolean } | null): string {
    if (!ArrayBuffer.isView(input) && !(input instanceof ArrayBuffer)) {
      throw new TypeError("TextDecoder.decode needs an ArrayBuffer or a view of one");
    }
    const chunk = ArrayBuffer.isView(input) ? viewBytes(input) : new Uint8Array(input);
    const [bytes, isStream] = [this.#pendingBytes ? joinBytes(this.#pendingBytes, chunk) : chunk, !!options?.stream];
    const [text, decodedCount, hasError] = host.decodeText(bytes, isStream);
    const hasMark = !this.#hasStreamedText && !this.ignoreBOM && text.charCodeAt(0) === BYTE_ORDER_MARK;
    this.#pendingBytes = decodedCount < bytes.length ? bytes.slice(decodedCount) : undefined;
    this.#hasStreamedText = isStream && (this.#hasStreamedText || text !== "");
    if (hasError && this.fatal) throw new TypeError("the bytes are not valid UTF-8");
    return hasMark ? text.slice(1) : text;
  }
}

function joinBytes(first: Uint8Array, second: Uint8Array): Uint8Array {
  const bytes = new Uint8Array(first.length + second.length);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}
