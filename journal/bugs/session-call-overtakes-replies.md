# A session's call overtook its own replies

**Found** by an independent test of the kernel.

**Symptom.** A client saw that 5,000 calls of a contract to its object were saved and answered, and then called that contract.
The call ran before up to 1,820 of the replies.

**Cause.** Within one shard, `is_immediate` delivered a session's calls in the open batch, but sent its replies through the
shard's channel to itself, which needs a commit.

**Fix.** Everything that a session sends within its shard is delivered in the open batch. Its replies are null or a refusal, and
commit together with the turn that they answer.

**Test.** `call_of_a_session_follows_its_replies_to_a_contract_of_its_shard`.
