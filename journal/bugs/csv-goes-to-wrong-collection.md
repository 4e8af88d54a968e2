# A CSV file went to another collection with the same columns

**Id:** `operator/csv-goes-to-wrong-collection`

**Found by** a model tester of the operator area.

**How it showed.** The collections `items` and `returned_items` had the same fields. The rows of `returned_items.csv` were committed to `items`.

**Cause.** A tie in matching columns was broken by whether the file's name contained the fragment's, and then by order.

**Fix.** The new `CsvFragments` takes the collection that the file is named after. Otherwise it takes the fragment with the most matching columns, then the most specific one whose words are all in the file's name, then the only one whose required columns are present. A remaining tie is refused.

**Test.** `InputFileTest.choosesAmongEqualCollectionsByFileName`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
