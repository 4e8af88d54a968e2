# A statement changed NULL, and `docfed amend` the sign of zero

Fixed. A model tester of the core found both.

| How it showed | Cause | Test in `WriteStatementTest` |
|---|---|---|
| `SET attributes = NULL` replaced a required JSON value by JSON's null | A statement's row becomes an amendment, in which that is the meaning of `null`. An unmarked one is now refused | `nullIsRefusedInARequiredJsonField` |
| `docfed amend` stored 0 for `-0.0` | It parsed numbers as `BigDecimal`. It now keeps their text | `amendCommandKeepsTheSignOfZero` |
