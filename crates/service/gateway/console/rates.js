// Derives rates and latency quantiles from two consecutive answers of /v1/cluster.

/** Returns undefined if no item has a value. */
export function sumValues(items, getValue) {
  const values = [...items].map(getValue).filter((value) => value !== undefined);
  return values.length > 0 ? values.reduce((sum, value) => sum + value) : undefined;
}

/** Interpolates within a bucket, as Prometheus does. The last bucket has no upper bound, and gives its lower one. */
function estimateQuantileMs(counts, boundsUs, quantile) {
  let rank = quantile * sumValues(counts, (count) => count);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerUs = boundsUs[index - 1] ?? 0;
      return (lowerUs + ((boundsUs[index] ?? lowerUs) - lowerUs) * (rank / count)) / 1000;
    }
    rank -= count;
  }
  return undefined;
}

/** `previous` is the result of the last call. A worker that is new has no rate for one interval. */
export function computeRates(cluster, timeS, previous) {
  const counters = new Map();
  const [shards, nodeCpuPercents, latencyRates] = [new Map(), new Map(), []];
  for (const worker of cluster.workers) {
    // A request can be delayed before the workers report, or after it, so only their own times give the interval.
    const timeKey = `${worker.incarnation} time`;
    counters.set(timeKey, worker.time_us || undefined);
    const intervalS = (counters.get(timeKey) - previous?.counters.get(timeKey)) / 1e6;
    const computeRate = (name, value, initialValue) => {
      const key = `${worker.incarnation} ${name}`;
      counters.set(key, value);
      const previousValue = previous?.counters.get(key);
      const baseValue = previousValue <= value ? previousValue : initialValue;
      return baseValue !== undefined && intervalS > 0 ? (value - baseValue) / intervalS : undefined;
    };
    // A leadership that began since the last answer has counted from zero.
    const initialShardValue = previous?.counters.has(`${worker.incarnation} cpu`) ? 0 : undefined;
    const cpuPercent = computeRate("cpu", worker.process_cpu_microseconds_total / 10_000);
    nodeCpuPercents.set(worker.node, nodeCpuPercents.get(worker.node) || cpuPercent);
    for (const [index, count] of worker.commit_latency_counts.entries()) {
      latencyRates[index] = (latencyRates[index] ?? 0) + (computeRate(`bucket ${index}`, count) ?? 0);
    }
    for (const { shard, metrics } of worker.shards) {
      const [turnRate, failedRate, overloadedRate] = Object.entries({
        // A call to a ledger counts as a turn, as it does in the load ranking and in usage reports.
        turns: metrics.turns_total + metrics.ledger_calls_taken_total,
        failures: metrics.failed_turns_total,
        refusals: metrics.overloaded_calls_total,
      }).map(([name, value]) => computeRate(`${name} ${shard}`, value, initialShardValue));
      shards.set(shard, { shard, ...metrics, turnRate, failedRate, overloadedRate });
    }
  }
  const point = {
    timeS,
    turnRate: sumValues(shards.values(), (shard) => shard.turnRate),
    failedRate: sumValues(shards.values(), (shard) => shard.failedRate),
    p50Ms: estimateQuantileMs(latencyRates, cluster.latency_bounds_us, 0.5),
    p99Ms: estimateQuantileMs(latencyRates, cluster.latency_bounds_us, 0.99),
  };
  return { counters, shards, nodeCpuPercents, point };
}
