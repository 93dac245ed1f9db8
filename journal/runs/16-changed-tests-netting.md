# Tests that changed with pledges

| test | change | why it is as strict |
| --- | --- | --- |
| books: `TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer` | It is no longer expected to fail. | It has the same seed and conditions. A new test keeps a seed that still misses. |
| search: `TestBrokenCallsPanic` | "No quantity" became "no amount" and "negative bonds". | An obligation of cash alone is valid now. Both cases that are still invalid are tried. |

A second reader found both as strict. The benchmarks gain markets and figures, and `play` keeps its check that no account is left short.
