//! The built example and test contracts, so that building kenvat needs no Wasm toolchain.
//!
//! `cargo xtask build-modules` writes the files, and `cargo xtask check-modules` fails if they are stale.

/// Holds purses and makes offers for its owner.
pub const TRADER: &[u8] = include_bytes!("../wasm/trader.wasm");
/// Settles pairs of offers that carry the same swap id.
pub const SWAP_AGENT: &[u8] = include_bytes!("../wasm/swap-agent.wasm");
/// Issues a right from its mint, and can act as the ledger's policy.
pub const CURRENCY_ISSUER: &[u8] = include_bytes!("../wasm/currency-issuer.wasm");
/// Sends numbered messages, and counts those that arrive out of sequence.
pub const SEQUENCE_CHECKER: &[u8] = include_bytes!("../wasm/sequence-checker.wasm");
/// Counts, sends and receives numbered messages in long turns over a checksummed heap. It is upgradable.
pub const HEAP_CHECKER: &[u8] = include_bytes!("../wasm/heap-checker.wasm");
/// Stores bytes and references under string keys.
pub const REGISTRY: &[u8] = include_bytes!("../wasm/registry.wasm");
/// The starter contract.
pub const COUNTER: &[u8] = include_bytes!("../wasm/counter.wasm");
/// Sells a currency from its treasury.
pub const CURRENCY_SALE: &[u8] = include_bytes!("../wasm/currency-sale.wasm");
/// Sells seats, and redeems each ticket once.
pub const TICKET_ISSUER: &[u8] = include_bytes!("../wasm/ticket-issuer.wasm");
/// Runs second-price auctions.
pub const AUCTION: &[u8] = include_bytes!("../wasm/auction.wasm");
/// Matches limit orders.
pub const ORDER_BOOK: &[u8] = include_bytes!("../wasm/order-book.wasm");
/// Money on bare references.
pub const CLASSIC_MINT: &[u8] = include_bytes!("../wasm/classic-mint.wasm");
/// An escrow exchange on bare references.
pub const CLASSIC_EXCHANGE: &[u8] = include_bytes!("../wasm/classic-exchange.wasm");
/// Exercises the SDK, for tests. As an agent, it leaves every offer open.
pub const SDK_FIXTURE: &[u8] = include_bytes!("../wasm/sdk-fixture.wasm");
/// Misbehaves on request, for tests and benchmarks.
pub const HOSTILE: &[u8] = include_bytes!("../wasm/hostile.wasm");
/// [`COUNTER`] in TypeScript.
pub const TYPESCRIPT_COUNTER: &[u8] = include_bytes!("../wasm/typescript-counter.wasm");
/// [`SWAP_AGENT`] in TypeScript.
pub const TYPESCRIPT_SWAP_AGENT: &[u8] = include_bytes!("../wasm/typescript-swap-agent.wasm");
/// [`AUCTION`] in TypeScript.
pub const TYPESCRIPT_AUCTION: &[u8] = include_bytes!("../wasm/typescript-auction.wasm");
/// A ledger's policy with a daily limit for each account. It is upgradable.
pub const TYPESCRIPT_POLICY: &[u8] = include_bytes!("../wasm/typescript-policy.wasm");
/// Abuses the script engine. Its only behavior is `typescript`.
pub const TYPESCRIPT_HOSTILE: &[u8] = include_bytes!("../wasm/typescript-hostile.wasm");
/// What `start_behavior` of [`HOSTILE`] accepts.
pub const HOSTILE_BEHAVIORS: [&str; 11] = [
    "endless_loop",
    "stack_overflow",
    "memory_exhaustion",
    "heap_writes",
    "trap_after_send",
    "message_flood",
    "large_messages",
    "timer_flood",
    "unanswered_calls",
    "ledger_flood",
    "cheating_agent",
];
