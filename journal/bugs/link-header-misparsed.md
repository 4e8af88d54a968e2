# Parameters of a Link header were taken for links

**How it showed.** With `</items?after=2>; title="<more>"; rel="next"`, the source requested the path `more`. `title="size < 3"` hid the next link. A `rel=next` within a quoted title, a second `rel`, or a link with another `anchor` was followed.

**Cause.** Two regular expressions that knew nothing of quoted strings.

**Options.** Three libraries were tried on six valid headers:

| Library | Result |
|---|---|
| Spring HATEOAS 3.1.4 | Five right. It throws for `REL=NEXT`, and brings about 8 MB of Spring. |
| Jersey 4.0.2 | Three right. It parses one link only, takes the last of two `rel`, and throws for a parameter without a value. |
| HttpCore 5.4.4, `MessageSupport.parse` | It splits a target at `,` and `;`. |

**Fix.** `LinkHeader` follows appendix B of RFC 8288, on HttpCore's `Tokenizer`, which has no dependencies and handles tokens and quoted strings. A malformed header that contains `next` is an error, not a last page. References are resolved by RFC 3986.

**Test.** `LinkHeaderTest`.
