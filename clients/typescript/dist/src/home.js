// Typed wrappers for an account's home and its vats. `docs/built-in-objects.md` describes the methods.
import { Mint, Purse, SystemObject } from "./rights.js";
/** Draws a token's secret. `register` gets only its hash, and returns the shard that stores it. */
export async function createToken(register) {
    const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
    const secret = crypto.getRandomValues(new Uint8Array(32));
    const { shard } = await register(formatHex(new Uint8Array(await crypto.subtle.digest("SHA-256", secret))));
    return `kv1_${shard}_${formatHex(secret)}`;
}
/** The target of an account's token. */
export class Home extends SystemObject {
    getAccount() {
        return this.call("get_account");
    }
    getUsage() {
        return this.call("get_usage");
    }
    setReference(name, target) {
        return this.call("set_reference", name, target);
    }
    getReference(name) {
        return this.call("get_reference", name);
    }
    removeReference(name) {
        return this.call("remove_reference", name);
    }
    listReferences() {
        return this.listPages("list_references");
    }
    /** Returns the module's hash. */
    upload(module) {
        return this.call("upload", module);
    }
    removeUpload(codeHash) {
        return this.call("remove_upload", codeHash);
    }
    listUploads() {
        return this.listPages("list_uploads");
    }
    async spawn(options) {
        const { root, control } = await this.call("spawn", options);
        return { root, control: new VatControl(control) };
    }
    async createLedger(options) {
        return new Mint((await this.call("create_ledger", options)).root);
    }
    async *recoverPurses(ledger) {
        for await (const reference of this.listPages("recover_purses", ledger))
            yield new Purse(reference);
    }
    describe(target) {
        return this.call("describe", target);
    }
    /** Returns a new token for `target`. Its secret never leaves this process. */
    exportToken(target, label) {
        return createToken((tokenHash) => this.call("export_token", target, tokenHash, label));
    }
    revokeToken(tokenHash) {
        return this.call("revoke_token", tokenHash);
    }
    listTokens() {
        return this.listPages("list_tokens");
    }
    /** Returns the path, `<account name>/<name>`. */
    publish(name, target) {
        return this.call("publish", name, target);
    }
    unpublish(name) {
        return this.call("unpublish", name);
    }
    lookup(path) {
        return this.call("lookup", path);
    }
    listDirectory() {
        return this.listPages("list_directory");
    }
}
export class VatControl extends SystemObject {
    describe() {
        return this.call("describe");
    }
    getLogs(afterIndex) {
        return this.call("get_logs", afterIndex);
    }
    upgrade(options) {
        return this.call("upgrade", options);
    }
    delete() {
        return this.call("delete");
    }
}
