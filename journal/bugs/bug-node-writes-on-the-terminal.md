# A lying node could write on the user's terminal

**Found by.** The independent test of suspects from reading.

**How it showed.** A problem's `detail` cleared the screen, and wrote a false line of payment.

**Cause.** The client passed a node's text on as it came.

**Fix.** Where the client reads a problem, it escapes what is not printable, and keeps 2,000 characters. It costs nothing.

**Test.** `a_nodes_text_cannot_write_on_the_terminal`.
