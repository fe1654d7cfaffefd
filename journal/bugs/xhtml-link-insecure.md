# A hyperlink in a VAST companion's XHTML counted as an insecure load

**Found by** an independent test of the clients of the unreleased 0.3.0, by a model.

**Symptom.** A video with `<a href="http://...">` in an `HTMLResource` outside CDATA got no bid on `secure` requests. 0.2.0 bid.

**Cause.** HTML's anchors are renamed before parsing, and only the new name counted as a hyperlink. XHTML comes from another parser, with the old name.

**Fix.** Both names count.

**Test.** A case of `MarkupAnalyzerTest`.

**Cost.** None.
