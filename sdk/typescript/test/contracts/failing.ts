export function readMissingField(): bigint {
  const rows: { total: bigint }[] = [];
  return rows[0]!.total;
}
