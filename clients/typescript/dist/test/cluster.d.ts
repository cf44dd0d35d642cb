import { type ChildProcess } from "node:child_process";
import type { TestContext } from "node:test";
import { type ClientOptions, Home } from "../src/node.js";
export type Cluster = Awaited<ReturnType<typeof startCluster>>;
export declare const TEST_OPTIONS: {
    timeout: number;
};
export declare const BINARY: string;
export declare const readModule: (name: string) => NonSharedBuffer;
export declare function readJsonLine<Content>(child: ChildProcess): Promise<Content>;
export declare function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void>;
/** Stops the cluster and its sessions after the test. `kenvat dev` restarts a killed node within seconds. */
export declare function startCluster(context: Pick<TestContext, "after">): Promise<{
    token: string;
    adminToken: string;
    caPath: string;
    options: {
        urls: string[];
        caCertificate: string;
    };
    openHome: (overrides?: Partial<ClientOptions>) => Promise<Home>;
    nodes: {
        node: number;
        url: string;
        process_id: number;
    }[];
    profile: string;
    admin_profile: string;
}>;
/** Alice has all 2⁶⁴ − 1 units of gold, and Bob has tickets 1 to 5. */
export declare function createMarket(home: Home, goldName?: string): Promise<{
    gold: import("../src/rights.js").Ledger<bigint>;
    agent: import("../src/reference.js").Reference;
    alice: {
        gold: import("../src/rights.js").Purse<bigint>;
        tickets: import("../src/rights.js").Purse<bigint[]>;
    };
    bob: {
        gold: import("../src/rights.js").Purse<bigint>;
        tickets: import("../src/rights.js").Purse<bigint[]>;
    };
}>;
