# A live database's trigger moved a document outside the row filter

Fixed. A model tester of clients found it.

**How it showed.** Under `total <= 1000`, an officer added an item of 50,000, and a trigger raised the total. The amendment and its preview got 200.

**Cause.** The row filter was tested before the prepare, which returns the triggers' values.

**Fix.** It is tested again on the stored header, before the commit and in a preview.

**Test.** `LiveAmendmentTest.refusesWhatATriggerMovesOutsideTheRowFilter`.
