# A partial answer has a group that the full answer lacks

Open. With one partition down and `allow_partial`, `GROUP BY carrier HAVING count(*) = 1` returns a carrier that has a second order in the unreachable partition. A filter over a grouped or limited subquery does the same. Release c32f41a6 has it too.

The aggregates of a partial answer cover only the known rows, which the manual says. A condition on such a value is then decided, although it is unknown.

No fix has been tried. Joins with an aggregated or limited table already fail with `SOURCE_UNREACHABLE`, and these queries can be treated alike. A condition that more rows cannot make false, such as `count(*) > 5`, could still be answered.
