/** Converts `getBalance` to `get_balance`. A name that is already in that form stays. */
export function convertToWireName(name: string): string {
  return name.replace(/([a-z\d])([A-Z])|([A-Z])([A-Z][a-z])/g, "$1$3_$2$4").toLowerCase();
}
