"""Loads every settlement into PostgreSQL exactly once, and checks the tables against the ledgers' audits."""

import argparse
import os
import sys
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
from kenvat_client import Administration, Auditor, Client, KenvatError
from kenvat_client.records import Amount, SettlementBatch, ShardSettlement

EPOCH = datetime.fromtimestamp(0, UTC)
#: The key of the advisory lock under which a loader creates the tables.
SCHEMA_LOCK = 0x6B656E766174

#: The columns of `movements` after `shard` and `number`.
Movement = tuple[str, int, int, int, int, list[int] | None]


def create_movement(kind: str, account: int, ledger: int, purse: int, amount: Amount) -> Movement:
    count, items = (amount, None) if isinstance(amount, int) else (len(amount), amount)
    return kind, account, ledger, purse, -count if kind == "payment" else count, items


def subtract_change(give: Amount, change: Amount | None) -> Amount:
    if isinstance(give, int):
        return give - change if isinstance(change, int) else give
    return sorted(set(give) - set(change)) if isinstance(change, list) else give


def list_movements(settlement: ShardSettlement) -> Iterator[Movement]:
    for offer in settlement["offers"]:
        account, payment = offer["account"], subtract_change(offer["give"], offer.get("change"))
        yield create_movement("payment", account, offer["give_ledger"], offer["purse"], payment)
        yield create_movement("payout", account, offer["payout_ledger"], offer["destination"], offer["payout"])
    for fee in settlement["fees"]:
        yield create_movement("fee", settlement["account"], fee["ledger"], fee["destination"], fee["amount"])


def store_batch(database: psycopg.Connection, cursor: str | None, batch: SettlementBatch) -> None:
    """Stores the batch that follows `cursor`. Its rows and its cursor commit together, so no crash repeats or skips one."""
    with database.transaction(), database.cursor() as statements:
        statements.execute(
            "UPDATE feed_cursor SET cursor = %s WHERE cursor IS NOT DISTINCT FROM %s", [batch["cursor"], cursor]
        )
        if statements.rowcount == 0:
            sys.exit("error: another loader has advanced the cursor")
        for gap in batch["gaps"]:
            if gap["kind"] == "undone":
                parameters = [gap["shard"], gap["first_number"]]
                statements.execute("DELETE FROM movements WHERE shard = %s AND number >= %s", parameters)
                statements.execute("DELETE FROM settlements WHERE shard = %s AND number >= %s", parameters)
            print(f"warning: gap in the feed: {gap}", file=sys.stderr)
        with statements.copy("COPY settlements FROM STDIN") as copy:
            for entry in batch["settlements"]:
                time = EPOCH + timedelta(microseconds=entry["time_us"])
                copy.write_row((entry["shard"], entry["number"], time, entry["agent"], entry["account"]))
        with statements.copy("COPY movements FROM STDIN") as copy:
            for entry in batch["settlements"]:
                for movement in list_movements(entry):
                    copy.write_row((entry["shard"], entry["number"], *movement))


def count_discrepancies(database: psycopg.Connection, administration: Administration) -> int:
    """Prints each loaded ledger's turnover. It agrees if its settlements have conserved its units, and its audit balances."""
    auditors = {entry["vat"]: Auditor[Amount](entry["audit"]) for entry in administration.list_ledgers()}
    query = "SELECT ledger, sum(amount), sum(greatest(amount, 0)) FROM movements GROUP BY ledger ORDER BY ledger"
    # Audits that are in progress together share one round.
    totals = [(row, auditors[int(row[0])].audit()) for row in database.execute(query)]
    discrepancy_count = 0
    for (ledger, net_amount, turnover), audit in totals:
        is_consistent = net_amount == 0 and audit.result()["is_balanced"]
        discrepancy_count += not is_consistent
        print(f"ledger {ledger}: turnover {turnover}, {'balanced' if is_consistent else 'UNBALANCED'}")
    return discrepancy_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="KENVAT_TOKEN must be the administrator token.")
    parser.add_argument("database", help="a connection string, such as postgresql:///reports")
    parser.add_argument("urls", nargs="+", help="the HTTP URLs of some nodes")
    parser.add_argument("--ca-certificate", type=Path, help="the cluster's ca.pem")
    parser.add_argument("--follow", action="store_true", help="keep loading new settlements")
    parser.add_argument("--accept-gaps", action="store_true", help="skip expired settlements, and delete undone ones")
    arguments = parser.parse_args()
    token = os.environ.get("KENVAT_TOKEN") or parser.error("set KENVAT_TOKEN to the administrator token")
    ca_certificate = arguments.ca_certificate and arguments.ca_certificate.read_text()

    with (
        psycopg.connect(arguments.database, autocommit=True) as database,
        Client(arguments.urls, ca_certificate=ca_certificate) as client,
    ):
        with database.transaction():
            database.execute("SELECT pg_advisory_xact_lock(%s)", [SCHEMA_LOCK])
            database.execute(Path(__file__).with_name("schema.sql").read_bytes())
            # This waits for the last commit of a loader that was killed.
            [(cursor,)] = database.execute("SELECT cursor FROM feed_cursor FOR UPDATE")
        options = {"follow": arguments.follow, "accept_gaps": arguments.accept_gaps}
        for batch in client.read_settlements(token, cursor, max_count=10_000, **options):
            store_batch(database, cursor, batch)
            cursor = batch["cursor"]
        session = client.open_session(token).result()
        discrepancy_count = count_discrepancies(database, Administration(session.root))
        session.close().result()
    sys.exit(discrepancy_count > 0)


if __name__ == "__main__":
    try:
        main()
    except KenvatError as error:
        sys.exit(f"error: {error}")
