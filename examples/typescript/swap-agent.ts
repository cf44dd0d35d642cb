// Settles pairs of offers that carry the same swap id. Neither party has to trust it: it never holds their assets.

import { type Agent, type CloseReason, type Offer, type Unsigned } from "kenvat";
import { cancelTimer, getTimeUs, matchesOffer, rejectOffer, setTimer, settleSwap } from "kenvat";

/** How long a cancelled offer is remembered, so that its counterpart is refunded at once instead of at its deadline. */
const CANCEL_RETENTION_US = 10_000_000n;

export default class SwapAgent implements Agent<Unsigned> {
  /** By swap id. */
  private readonly firstOffers = new Map<bigint, Offer>();
  /** The cancelled offers in `firstOffers`, by their id. Each has a timer with that id. */
  private readonly cancels = new Map<bigint, { swapId: bigint; removalTimeUs: bigint }>();

  handleOffer(offer: Offer, swapId: Unsigned): void {
    const first = this.firstOffers.get(swapId);
    if (first) {
      const isMatch = matchesOffer(first, offer);
      const cancel = this.cancels.get(first.id);
      if (!cancel) {
        if (!isMatch) return rejectOffer(offer.id, "the terms do not match the open offer with this swap id");
        this.firstOffers.delete(swapId);
        return settleSwap(first, offer);
      }
      cancelTimer(first.id, cancel.removalTimeUs);
      this.handleTimer(first.id);
      if (isMatch) return rejectOffer(offer.id, "the other side cancelled");
    }
    this.firstOffers.set(swapId, offer);
  }

  handleOfferClosed(offerId: bigint, reason: CloseReason, swapId: Unsigned): void {
    const first = this.firstOffers.get(swapId);
    if (first?.id !== offerId) return;
    if (reason === "expired") return void this.firstOffers.delete(swapId);
    const retentionEndUs = getTimeUs() + CANCEL_RETENTION_US;
    const removalTimeUs = first.deadline_us < retentionEndUs ? first.deadline_us : retentionEndUs;
    try {
      setTimer(offerId, removalTimeUs);
      this.cancels.set(offerId, { swapId, removalTimeUs });
    } catch {
      // The account has no timer left.
      this.firstOffers.delete(swapId);
    }
  }

  handleTimer(offerId: bigint): void {
    const cancel = this.cancels.get(offerId);
    if (cancel) this.firstOffers.delete(cancel.swapId);
    this.cancels.delete(offerId);
  }
}
