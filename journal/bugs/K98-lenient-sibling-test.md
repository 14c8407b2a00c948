# A test of P5 let a wait of nearly 6 s pass (K98)

**Found by** a model that listed the checks that had been loosened.

**Cause.** `moorline-core/tests/load/siblings.rs` asked for some progress in each period of 3 s, so two moves could be almost two periods apart.

**Fix.** It bounds the longest wait by P5's 3 s. The transport needed no change for that. The longest waits were 2.5 s at 6.4 times capacity, and 2.6 s at four times after a cut.
One run at 6.4 times after a cut, which the test had given up, had 2.7 s. P5 promises nothing there, and it was not put back.
