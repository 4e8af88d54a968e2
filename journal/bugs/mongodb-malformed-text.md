# MongoDB strings that are not UTF-8 merged rows

MongoDB stores any bytes as a string, such as Latin-1 text from an old driver. The Java driver replaces each malformed sequence by U+FFFD. Two keys that differed only there became one, so a live source answered with one of two items, and with none after the owner had deleted the other. A load whose last `_id` was such a string resumed from the replaced text, and never ended.

An independent tester found the first fault. The test of the fix showed the second.

A codec now compares the bytes of each string that holds U+FFFD, and yields a `MalformedString`, which is an invalid value and is sent back with its own bytes. A first version registered an encoder for that subclass. The driver chooses encoders by BSON type and not by class, so the load still did not end.

Managed sources keep the driver's codec, because their stored checksums cover the text as that reads it.

`LiveStreamTest.textThatIsNotUtf8IsInvalidAndNoIdEndsAScanEarly` did not end before the fix.
