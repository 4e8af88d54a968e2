# Editing a text changed more than was typed

**Id:** `console/edit-changes-text`

**Found by** a model tester of the console area.

**How it showed.** Appending `X` to `a\r\nb\nc\rd` stored every line break as CRLF. A stored text of no characters could not be set to NULL, and showed as nothing.

**Cause.** A textarea turns all line breaks into LF, and the editor restored one kind for all. An empty input counted as unchanged.

**Fix.** Each line break before and after the edited lines gets its stored form again. A blank text is labelled, and has a checkbox that makes it NULL.

**Test.** The browser tests in `shared-drafts.test.js`, the last. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
