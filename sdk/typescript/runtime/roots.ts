/** The roots of a script's schema. */
export const enum Root {
  StartParameters = 1,
  RootMethods,
  /** The runtime's state and the contract's, in an upgrade. */
  States,
  /** The getters of the exported state, if it declares any. */
  StateGetters,
  /** The types that `kenvat build` has appended to calls start here. */
  FirstCallSite,
}
