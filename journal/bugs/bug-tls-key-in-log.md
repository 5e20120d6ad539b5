# A TLS key that had lost its line breaks was written to the log

Found by an outside tester. It broke S2.

**How it showed.** With spaces or `\n` for its line breaks, the key stopped the node, and the error held the whole key as decimal bytes.

**Cause.** The PEM parser's error quotes the line that it cannot read, and the node printed it.

**Fix.** The parser's error is dropped, for the chain's file too, which may hold the key. The message names the file, and asks about its line breaks. A key that was ever logged so must be replaced.

**Cost.** None.

**Test.** `a_tls_key_that_has_lost_its_line_breaks_is_not_quoted_in_the_error`.
