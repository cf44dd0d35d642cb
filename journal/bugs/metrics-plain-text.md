# `/metrics` labelled OpenMetrics as plain text

**Found by:** reading the code.

**Symptom:** With `Accept: text/plain`, the descriptors of counters did not name their samples.

**Cause:** Only the content type depended on the header.

**Fix:** That answer has the descriptors of the Prometheus text format, and no end marker.

**Test:** `metrics_have_the_format_of_their_content_type`.
