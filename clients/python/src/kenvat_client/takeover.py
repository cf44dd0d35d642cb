"""Claims a session, and finds out what became of the calls that an earlier process has recorded."""

import asyncio
import json
import time
from collections.abc import Callable, Sequence

from .answers import Answer, is_call_state, is_claim
from .errors import KenvatError, change_outcome, refuse_argument
from .nodes import AttemptError, Request, SessionRequester

#: A claim skips more numbers than this, and no client sends a command further beyond the last admitted one.
MIN_SKIPPED_COUNT = 1 << 22
MIN_RECHECK_DELAY_S = 0.5
MAX_RECHECK_DELAY_S = 30


def create_never_arrived_error(sequence: int) -> KenvatError:
    return KenvatError("rejected", "NeverArrived", f"call {sequence} did not reach the session")


async def claim_session(requester: SessionRequester, sequences: Sequence[int]) -> Answer:
    """Returns the grant, once each of the ascending `sequences` is admitted or skipped."""
    oldest_sequence, last_sequence = next(filter(None, sequences), None), max(sequences, default=0)
    epoch, deadline_s = 0, time.monotonic() + requester.timeout_s
    while True:
        body = json.dumps({"expected_epoch": epoch, "oldest_sequence": oldest_sequence}).encode()
        request = Request("POST", f"{requester.session_path}/claims", is_claim, body)
        claim = await requester.send_with_retries(request, deadline_s)
        epoch = claim["epoch"]
        if not claim["is_granted"]:
            continue
        if last_sequence <= claim["admitted_sequence"]:
            return claim
        # Another client may have numbered calls behind a fence that was never admitted.
        if last_sequence > (max_sequence := claim["admitted_sequence"] + MIN_SKIPPED_COUNT):
            refuse_argument(f"sequence {last_sequence} is outside 0..={max_sequence}")


async def reject_lost_calls(
    requester: SessionRequester,
    sequences: Sequence[int],
    grant: Answer,
    is_pending: Callable[[int], bool],
    reject_call: Callable[[int, KenvatError], None],
) -> None:
    """Rejects the recorded calls that will get no reply. The replies of the others arrive as events."""

    async def check_call(sequence: int) -> None:
        request = Request("GET", requester.get_path(f"/calls/{sequence}/state"), is_call_state)
        try:
            state = (await requester.send_request(request))["state"]
        except AttemptError:
            return
        except KenvatError as error:
            return reject_call(sequence, change_outcome(error, "unknown"))
        if state == "replyless":
            reject_call(sequence, create_never_arrived_error(sequence))
        elif state == "confirmed":
            message = f"number {sequence} is used, and its reply was confirmed or it has none"
            reject_call(sequence, KenvatError("unknown", "ReplyConfirmed", message))
        elif state == "unanswered":
            unanswered_sequences.add(sequence)

    for sequence in sequences:
        if sequence == 0 or any(first <= sequence <= last for first, last in grant["replyless"]):
            reject_call(sequence, create_never_arrived_error(sequence))
    # A delayed confirmation of the earlier process can delete a saved reply before it arrives, so those are checked again.
    unanswered_sequences: set[int] = set()
    delay_s = MIN_RECHECK_DELAY_S
    while sequences := [sequence for sequence in filter(is_pending, sequences) if sequence not in unanswered_sequences]:
        for sequence in filter(is_pending, sequences):
            await check_call(sequence)
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, MAX_RECHECK_DELAY_S)
