CREATE TABLE IF NOT EXISTS feed_cursor (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    cursor text
);
INSERT INTO feed_cursor DEFAULT VALUES ON CONFLICT DO NOTHING;

CREATE TABLE IF NOT EXISTS settlements (
    shard integer,
    number bigint,
    time timestamptz NOT NULL,
    agent numeric(20) NOT NULL,
    agent_account numeric(20) NOT NULL,
    PRIMARY KEY (shard, number)
);

-- What a settlement took from a purse or paid into one. Its rows of one ledger add up to zero.
CREATE TABLE IF NOT EXISTS movements (
    shard integer NOT NULL,
    number bigint NOT NULL,
    kind text NOT NULL CHECK (kind IN ('payment', 'payout', 'fee')),
    account numeric(20) NOT NULL, -- that of the offer, or for a fee the agent's
    ledger numeric(20) NOT NULL,
    purse bigint NOT NULL,
    amount numeric(20) NOT NULL, -- units or the number of items, and negative for a payment
    items numeric(20)[]
);
CREATE INDEX IF NOT EXISTS movements_by_settlement ON movements (shard, number);

CREATE OR REPLACE VIEW purse_changes AS
SELECT ledger, purse, sum(amount) AS amount FROM movements GROUP BY ledger, purse;

CREATE OR REPLACE VIEW daily_fees AS
SELECT (time AT TIME ZONE 'UTC')::date AS day, agent, ledger, sum(amount) AS amount
FROM movements JOIN settlements USING (shard, number)
WHERE kind = 'fee'
GROUP BY day, agent, ledger;
