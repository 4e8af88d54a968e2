# Adoption accepted values that do not fit

`postgres/appended-field-unchecked`, `postgres/adoption-accepts-invalid-values`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A column that was mapped after the adoption held 1.005 for a `DECIMAL(10,2)`, and matched both `>= 1.01` and `<= 1.00`. The first adoption accepted an id of 300 bytes, and with `time_zone: CET` a local time that does not exist. Those documents could be neither amended nor dropped.

**Cause.** Values were checked only when the guard was installed. An id was checked against the limit of other text. PostgreSQL reads `CET`, `EET`, `MET` and `WET` as fixed offsets.

**Fix.** The values are checked whenever the mapped columns or the time zone differ from the checksum's signature. Both stores check the length of ids. The four names are replaced by the regions to which the tz database links them.

**Test.** `AppendedFieldTest`.

**Cost.** A scan after each such edit.
