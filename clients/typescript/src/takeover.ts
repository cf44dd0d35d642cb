// Claims a session, and finds out what became of the calls that an earlier process has recorded.

import { type AnswerCheck, type Claim, type Grant, isCallState, isClaim } from "./answers.js";
import { KenvatError } from "./errors.js";
import { refuseArgument } from "./values.js";

/** A claim skips more numbers than this, and no client sends a command further beyond the last admitted one. */
const MIN_SKIPPED_COUNT = 1 << 22;
const [MIN_RECHECK_DELAY_MS, MAX_RECHECK_DELAY_MS] = [500, 30_000];

export function createNeverArrivedError(sequence: number): KenvatError {
  const message = `call ${sequence} did not reach the session`;
  return new KenvatError({ outcome: "rejected", code: "NeverArrived", message });
}

/** Returns once each of the ascending `sequences` is admitted or skipped. */
export async function claimSession(
  sendClaim: (body: string, isAnswer: AnswerCheck<Claim>) => Promise<Claim>,
  sequences: readonly number[],
): Promise<Grant> {
  const [oldestSequence, lastSequence = 0] = [sequences.find((sequence) => sequence > 0), sequences.at(-1)];
  for (let claim: Claim = { is_granted: false, epoch: 0 }; ;) {
    claim = await sendClaim(JSON.stringify({ expected_epoch: claim.epoch, oldest_sequence: oldestSequence }), isClaim);
    if (!claim.is_granted) continue;
    if (lastSequence <= claim.admitted_sequence) return claim;
    // A process of version 0.3.0 may have numbered calls behind a fence that was never admitted.
    const maxSequence = claim.admitted_sequence + MIN_SKIPPED_COUNT;
    if (lastSequence > maxSequence) refuseArgument(`sequence ${lastSequence} is outside 0..=${maxSequence}`);
  }
}

export interface RecoveryOwner {
  isPending(sequence: number): boolean;
  rejectCall(sequence: number, error: KenvatError): void;
  sendQuery<Body>(path: string, isAnswer: AnswerCheck<Body>): Promise<Body>;
}

/** Rejects the recorded calls that will get no reply. The replies of the others arrive as events. */
export class Recovery {
  readonly #owner: RecoveryOwner;
  readonly #lastSequence: number;
  /** The admitted calls that may still be pending, in descending order. */
  readonly #sequences: number[] = [];
  #isRechecking = false;
  #needsRecheck = false;

  /** `sequences` is ascending. */
  constructor(owner: RecoveryOwner, sequences: readonly number[], { admitted_sequence, replyless }: Grant) {
    this.#owner = owner;
    this.#lastSequence = admitted_sequence;
    for (const sequence of sequences) {
      const isSkipped = sequence === 0 || replyless.some(([first, last]) => first <= sequence && sequence <= last);
      if (isSkipped) owner.rejectCall(sequence, createNeverArrivedError(sequence));
      else this.#sequences.push(sequence);
    }
    void this.#checkCalls([...this.#sequences]);
    this.#sequences.reverse();
  }

  /**
   * The cluster reports every call that version 0.2.0 has admitted as unanswered until it has answered the last of them.
   * So after a reply to an earlier call, this asks again for the oldest numbers, until one is still unanswered.
   */
  async handleReply(sequence: number): Promise<void> {
    this.#needsRecheck ||= sequence <= this.#lastSequence;
    if (this.#isRechecking) return;
    this.#isRechecking = true;
    while (this.#needsRecheck) {
      this.#needsRecheck = false;
      for (; this.#sequences.length > 0; this.#sequences.pop()) {
        await this.#checkCall(this.#sequences.at(-1)!);
        if (this.#owner.isPending(this.#sequences.at(-1)!)) break;
      }
    }
    this.#isRechecking = false;
  }

  /** A delayed confirmation of the earlier process can delete a saved reply before it arrives, so those are checked again. */
  async #checkCalls(sequences: number[]): Promise<void> {
    for (let delayMs = MIN_RECHECK_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RECHECK_DELAY_MS)) {
      const savedSequences = [];
      for (const sequence of sequences) if (await this.#checkCall(sequence)) savedSequences.push(sequence);
      sequences = savedSequences.filter((sequence) => this.#owner.isPending(sequence));
      if (sequences.length === 0) return;
      // In Node, only the pending call should keep the process running.
      await new Promise((resolve) => (setTimeout(resolve, delayMs) as { unref?(): void }).unref?.());
    }
  }

  /** Returns whether the reply is saved. */
  async #checkCall(sequence: number): Promise<boolean> {
    while (this.#owner.isPending(sequence)) {
      try {
        const { state } = await this.#owner.sendQuery(`/calls/${sequence}/state`, isCallState);
        if (state === "replyless") this.#owner.rejectCall(sequence, createNeverArrivedError(sequence));
        if (state !== "confirmed") return state === "saved";
        const message = `number ${sequence} is used, and its reply was confirmed or it has none`;
        throw new KenvatError({ outcome: "unknown", code: "ReplyConfirmed", message });
      } catch (error) {
        const { code, message } = error as KenvatError;
        if (code !== "Unavailable")
          this.#owner.rejectCall(sequence, new KenvatError({ outcome: "unknown", code, message }));
      }
    }
    return false;
  }
}
