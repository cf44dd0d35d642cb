# CI could pass without the browser, S3 and largest model tests

**Found by** reading the scripts.

**Symptom.** Without Chromium or MinIO, `scripts/test --full` printed a warning and passed. Four model checks of five replicas and two simulated zone outages never ran in CI.

**Cause.** The skip did not depend on the mode, and `--full` omits every test that is named `measure_*`.

**Fix.** With `--full` or `CI=true`, a missing tool is an error, and the variables that skip tests are unset. The six checks have ordinary names.

**Cost.** The formation with two campaigns takes an hour of CPU time, and is the longest test of CI.
