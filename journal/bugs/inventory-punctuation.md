# Punctuation in an inventory split a rack

Found by a model testing the operator's tools. `rack=a,`, `rack=a;` and `rack=a#note` named other racks than
`rack=a`, so a rack failure stalled reads.

**Cause.** Only whitespace ended a value.

**Fix.** An unquoted `;` or `#` in a value, or `,` outside a list, is an error.

**Test.** `test_punctuation_in_a_value_needs_quotes` in `test_inventory_mistakes.py`, which fails on 0.2.0.

**Cost.** An inventory that has such a value on purpose must quote it.
