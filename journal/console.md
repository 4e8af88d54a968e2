# The console: input, drafts and downloads

A trial as a new user found right answers from the server, and wrong ones from the pages. The wrong results and losses had three causes.

| Cause | Faults | Fix |
|---|---|---|
| The text of an HTML control was taken as the value | `datetime-local` adds the current time to a picked day, and reports a half-typed value as blank. `input` removes line breaks. `10.000` was ten | One parser and one input component for both forms. A day and a time are separate controls, text is a `textarea`, and an unreadable control is a problem, never a blank |
| A button kept a copy of an earlier request | "Show a partial answer" and "Commit" ran what the form had held before | A retry reads the form again. An edit aborts a loading preview and removes a shown one |
| "Add" was an upsert | After a conflict, the second officer's item replaced the first's | `insert` |

Ten browser tests cover these, and all ten failed on the earlier pages.

## Numbers with two readings

| Option | Verdict |
|---|---|
| Read by the browser's language | Not built: many people work in an English browser and write `10.000` |
| Three digits after a separator are a group if the field has two decimals | Not built: a mistyped `12.345` would become 12345 |
| Ask | Chosen. The exception is the spelling that the console prints itself, in a browser with a decimal point: `10,000` is read as 10000, and the reading is shown |

## Suggested values

`SELECT DISTINCT` and an `ILIKE` at each keystroke scan the table, and the sources' statistics ignore row filters. So the console reads 2,000 rows by an ordinary query, once for each field, and looks up four spellings with `IN`, which a source's index answers. A rare value is not suggested, and a rare mixed-case one gets no warning.

The list first opened on every focus. A test found that it then covered the buttons of the field's own error message.

## Downloads

A browser cannot stream a download that needs an `Authorization` header, and a token in a URL would reach logs. So the console pages through a cursor into a `Blob`. JSON must keep ids above 2^53 and trailing zeros.

| 10,000 dossiers, 44 MB, alternating, on a shared machine at a load average near 90 | Seconds |
|---|---|
| Parse with a reviver that keeps each number's text, and write again | 7.9, 5.2, 4.4 |
| Copy the rows' text from the body (chosen) | 2.7, 5.2, 3.4 |

The runs are noisy. Copying also needs no `JSON.rawJSON`. A CSV file of 50,000 dossiers took 2.0 s.

## Drafts

Session storage survives a reload and an expired token, but not a closed tab, so drafts are in local storage, by user. The cost is data on the officer's disk until the commit or the sign-out. A draft also holds an amendment whose outcome is unknown, so that a reload repeats its id instead of making a new one.

## No framework

The build has no JavaScript step, and a user of the distribution needs no Node.js. JSDoc types under `tsc --strict` check the modules without one. For the same reason the PKCE flow is written against `fetch` and WebCrypto: it verifies no token, which remains the mediator's job.

## Large collections

With 500,000 items, in one run on the same shared machine: opening took 2.4 s, a find 1.6 s, and going to line 400,000 1.6 s. The browser tests use 30,000 items, and simulate an expired snapshot and a frozen mediator in the browser's network layer. With a mediator stopped by SIGSTOP, Sources reported an unknown state after 6.9 s.

## Damaged links

A SQL link without its last two characters ran `> 100` for `> 10000`. Any text can be a valid query, so only redundancy detects that. A link now has a checksum before its query, where a truncation leaves it. A link without one still runs, so that people and programs can write them. The objects of a search link may have no unknown key, and each value must survive its control unchanged.
