import type { Reference, RemoteObject } from "./reference.js";
import { type Amount, type ItemRange, type Ledger, Mint, Purse, type Supply, SystemObject } from "./rights.js";
import type { Value } from "./values.js";
type Target = Reference | RemoteObject;
export type SpawnOptions = {
    /** A module, or the hash that `upload` returned. */
    code: Uint8Array | string;
    arguments?: Value[];
    upgradable?: boolean;
    shard?: number;
};
export type LedgerOptions<S extends Supply> = {
    name: string;
    supply: S;
    policy?: Target;
    policy_timeout_us?: number;
};
export interface VatDescription {
    vat: bigint;
    role: "kernel" | "account" | "session" | "contract" | "ledger" | "escrow";
    code_hash?: string | null;
    upgradable: boolean;
    interface?: string | null;
    methods?: string[] | null;
    expiry_us?: bigint | null;
}
/** Draws a token's secret. `register` gets only its hash, and returns the shard that stores it. */
export declare function createToken(register: (tokenHash: string) => Promise<{
    shard: number | bigint;
}>): Promise<string>;
/** The target of an account's token. */
export declare class Home extends SystemObject {
    getAccount(): Promise<{
        account: bigint;
        name: string;
        shard: bigint;
        shard_count: bigint;
    }>;
    getUsage(): Promise<{
        usage: Record<string, bigint>;
        quotas: Record<string, bigint>;
    }>;
    setReference(name: string, target: Target): Promise<null>;
    getReference(name: string): Promise<Reference>;
    removeReference(name: string): Promise<null>;
    listReferences(): AsyncGenerator<{
        name: string;
        vat: bigint;
    }, void>;
    /** Returns the module's hash. */
    upload(module: Uint8Array): Promise<string>;
    removeUpload(codeHash: string): Promise<null>;
    listUploads(): AsyncGenerator<{
        code_hash: string;
        size_bytes: bigint;
    }, void>;
    spawn(options: SpawnOptions): Promise<{
        root: Reference;
        control: VatControl;
    }>;
    createLedger(options: LedgerOptions<{
        units: bigint;
    }>): Promise<Mint<bigint>>;
    createLedger(options: LedgerOptions<{
        items: ItemRange;
    }>): Promise<Mint<bigint[]>>;
    recoverPurses<A extends Amount>(ledger: Ledger<A>): AsyncGenerator<Purse<A>, void>;
    describe(target: Target): Promise<VatDescription>;
    /** Returns a new token for `target`. Its secret never leaves this process. */
    exportToken(target: Target, label?: string): Promise<string>;
    revokeToken(tokenHash: string): Promise<null>;
    listTokens(): AsyncGenerator<{
        token_hash: string;
        label: string;
        vat: bigint;
    }, void>;
    /** Returns the path, `<account name>/<name>`. */
    publish(name: string, target: Target): Promise<string>;
    unpublish(name: string): Promise<null>;
    lookup(path: string): Promise<Reference>;
    listDirectory(): AsyncGenerator<{
        path: string;
        vat: bigint;
    }, void>;
}
export declare class VatControl extends SystemObject {
    describe(): Promise<VatDescription>;
    getLogs(afterIndex?: bigint): Promise<{
        index: bigint;
        time_us: bigint;
        level: bigint;
        text: string;
    }[]>;
    upgrade(options: Pick<SpawnOptions, "code" | "arguments">): Promise<null>;
    delete(): Promise<null>;
}
export {};
