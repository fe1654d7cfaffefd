# One creative exhausted a replica's heap, or blocked its admin API

**Found by** independent tests of the admin API and of the auction, by models.

**Symptom.** 256 KiB of markup with unclosed `<b>` elements before many paragraphs ended replicas with an `OutOfMemoryError`.
With a long `style` attribute it occupied their CPUs for over 30 s.

**Cause.** An HTML parser copies each unclosed formatting element into every later paragraph, and each copy was stored and scanned.

**Fix.** Formatting tags get the names of ordinary elements before parsing. jsoup has no public tokenizer, and a refusal would not do,
because campaigns of earlier releases are parsed when they load.

A search over 1,256 random degenerate documents of 256 KiB, as HTML and as VAST, then found none above 0.5 s or 200 MB of allocation.
One made jsoup throw. Such markup now counts as loading every kind of resource, so that a stored campaign cannot halt a replica.

**Tests.** `MarkupAnalyzerTest.allocatesInProportionToMarkupWithUnclosedFormattingElement` and `assumesEveryResourceInMarkupThatTheParserFailsOn`.

**Cost.** One more pass over the markup.
