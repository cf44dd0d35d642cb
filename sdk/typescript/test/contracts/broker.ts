// Answers calls without a suspended method: through stored rights to reply, and through the hooks for replies.

import {
  decodeResponse,
  deferReply,
  forward,
  KenvatError,
  type Reference,
  relay,
  type Reply,
  type Response,
  send,
  sendError,
  sendReply,
  sendWithId,
} from "kenvat";

interface Peer extends Reference {
  wait(): Promise<bigint>;
  adopt(reply: Reply<bigint>): Promise<void>;
}

interface State {
  waiting: Reply<bigint>[];
  events: string[];
}

export default class Broker {
  private state: State = { waiting: [], events: [] };

  wait(): Promise<bigint> {
    return deferReply((reply) => this.state.waiting.push(reply));
  }

  adopt(reply: Reply<bigint>): void {
    this.state.waiting.push(reply);
  }

  /** Ends the oldest waiting call. */
  finish(action: bigint | "text" | "error" | "drop"): void {
    const reply = this.state.waiting.shift()!;
    if (action === "error") sendError(reply, new KenvatError("sold out", "Forbidden"));
    else if (action !== "drop") sendReply(reply, action as bigint);
    if (action !== "drop") sendReply(reply, 0n);
  }

  /** Passes the oldest waiting call on. */
  passOn(peer: Peer, route: "send" | "forward" | "relay"): void {
    const reply = this.state.waiting.shift()!;
    if (route === "send") send(peer).adopt(reply);
    else void (route === "forward" ? forward : relay)(peer, reply).wait();
  }

  relayWait(peer: Peer): Promise<bigint> {
    return relay(peer).wait();
  }

  askWithId(peer: Peer, callId: bigint): void {
    sendWithId(peer, callId).wait();
  }

  listEvents(): string[] {
    return this.state.events;
  }

  /** Divides 100 by the result. The result 1 exhausts the turn's fuel. */
  handleRelayedReply(response: Response, reply: Reply): void {
    const result = decodeResponse<bigint>(response);
    this.state.events.push(`relayed ${result}`);
    while (result === 1n);
    sendReply(reply, 100n / result);
  }

  handleReply(callId: bigint, response: Response): void {
    try {
      this.state.events.push(`${callId}: ${decodeResponse<bigint>(response)}`);
    } catch (error) {
      this.state.events.push(`${callId}: ${(error as KenvatError).code}`);
    }
  }

  exportState(): State {
    return this.state;
  }

  static importState(state: State): Broker {
    return Object.assign(new Broker(), { state });
  }
}
