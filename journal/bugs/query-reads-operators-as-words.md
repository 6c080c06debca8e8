# The `query` syntax read operators as words

**Found by** a model that tried the public reports of other systems, and one that tested daily use. Neither wrote any of the code.

| Query | How it showed | Now |
|---|---|---|
| `card && !atm` | Required `atm` | `!` negates |
| `lost\|\|stolen` | Required both | `&&` and `\|\|` end a word |
| `（退款 OR 换货） 发票`, `状态：打开` | Lost the group or the name | As in ASCII |
| `company:"Bar “Luna” SL"`, `"27\" monitor"` | Ended at the inner mark | Only the partner closes |
| `balance:(-.5 OR 20)`, `tags:(team:billing)` | A negation, and another name | Values |
| `status: open`, `created:2024-03`, `id:3`, `assignee:null` | Missed the meant tickets | Also match them |
| `priority>=3`, `+card`, `card^2`, `priority:1..3`, `status:open,pending`, `created:>yesterday` | Found nothing | 400 |

**Cause.** What the parser did not recognize became a word, whose punctuation the analyzer dropped.

**Fix.** Each unquoted word and value is checked for the operators of common query languages. A list of accepted forms, as in a deletion, would refuse ordinary words such as `AT&T`.

**Tests.** `test_forms_have_their_usual_meaning` and `test_other_operators_are_refused`. The test of a long query nested `a:(a:(`, which is now refused, and nests only parentheses instead.

**Cost.** Text with those signs, and a bound that is a string, need quotes.

**What its tester found.** A model that wrote none of the fix found more negations that were read as required words: a full-width `NOT`, a typographic dash before a quotation, a group or a digit, and `card&!atm`. The first is now the operator, and the others are a 400. It also found that a URL with parentheses, or with a digit in its scheme, was refused; `test_url_needs_no_quotes` tests that.
