SELECT id, weight, ratio, price, attributes, tags, counts, rates, levels, flags, days, times FROM samples ORDER BY id
SELECT id, number, mass, detail, codes FROM parts ORDER BY id, number
SELECT id FROM samples WHERE weight = 0 ORDER BY id
SELECT id FROM samples WHERE weight = '-0' ORDER BY id
SELECT id FROM samples WHERE weight <> 0 ORDER BY id
SELECT id FROM samples WHERE weight < 0 ORDER BY id
SELECT id FROM samples WHERE weight <= '-0' ORDER BY id
SELECT id FROM samples WHERE weight > '-0' ORDER BY id
SELECT id FROM samples WHERE weight >= 0 ORDER BY id
SELECT id FROM samples WHERE weight = 'NaN' ORDER BY id
SELECT id FROM samples WHERE weight > 'Infinity' ORDER BY id
SELECT id FROM samples WHERE weight > 'NaN' OR weight < '-Infinity' ORDER BY id
SELECT id FROM samples WHERE weight <= 'NaN' AND weight >= '-Infinity' ORDER BY id
SELECT id FROM samples WHERE weight < 'NaN' AND weight > 1e300 ORDER BY id
SELECT id FROM samples WHERE weight BETWEEN 0.1 AND 0.3 ORDER BY id
SELECT id FROM samples WHERE weight IN (0, 0.1, 7, 'NaN', NULL) ORDER BY id
SELECT id FROM samples WHERE weight NOT IN (0, 7) ORDER BY id
SELECT id FROM samples WHERE ratio = 0.1 OR ratio = 0 ORDER BY id
SELECT id FROM samples WHERE ratio > 0.1 ORDER BY id
SELECT id FROM samples WHERE ratio >= 0.10000000001 AND ratio < 1e39 ORDER BY id
SELECT id FROM samples WHERE ratio > 1e39 OR ratio < 1e-60 ORDER BY id
SELECT id FROM samples WHERE ratio <= 0.1 AND ratio > -1e300 ORDER BY id
SELECT id FROM samples WHERE ratio IS NULL ORDER BY id
SELECT id FROM samples WHERE price = 1234567.89 OR price < 0 ORDER BY id
SELECT id FROM samples WHERE price BETWEEN 0 AND 5 ORDER BY id
SELECT sum(price), min(price) FROM samples
SELECT id, weight FROM samples ORDER BY weight DESC, id DESC LIMIT 100
SELECT id, weight FROM samples WHERE weight >= 0 ORDER BY weight, id DESC LIMIT 7
SELECT id, weight FROM samples WHERE weight <= 0 ORDER BY weight DESC, id DESC LIMIT 7
SELECT id, ratio FROM samples ORDER BY ratio, id LIMIT 60
SELECT weight + 0, count(*) FROM samples GROUP BY weight ORDER BY weight
SELECT site, sum(weight), avg(weight), min(weight), max(weight) FROM samples WHERE weight IN (-2.5, 7) GROUP BY site ORDER BY site
SELECT min(weight), max(weight), count(ratio), count(DISTINCT weight) FROM samples
SELECT id, (SELECT sum(mass) + 0 FROM parts p WHERE p.id = s.id) FROM samples s ORDER BY id
SELECT id FROM samples s WHERE (SELECT sum(mass) FROM parts p WHERE p.id = s.id) > 1 ORDER BY id
SELECT id FROM samples s WHERE EXISTS (SELECT 1 FROM parts p WHERE p.id = s.id AND mass = 0) ORDER BY id
SELECT site, sum(mass) FROM samples JOIN parts USING (id) WHERE mass < 9 GROUP BY site ORDER BY site
SELECT count(*) FROM samples a JOIN samples b ON a.weight = b.ratio
SELECT count(*) FROM samples a JOIN samples b ON a.weight = b.price
SELECT count(*) FROM samples WHERE weight IN (SELECT number + 6 FROM parts)
SELECT id, attributes -> 'colour', attributes ->> 'colour', attributes ->> 'size', attributes -> 'bb', attributes ->> 'bb', attributes ->> 'é' FROM samples ORDER BY id
SELECT id, attributes -> 0, attributes ->> 0, attributes -> -1, attributes ->> 2, attributes -> 9, attributes -> '0' FROM samples ORDER BY id
SELECT id, attributes #> '{nested,list,3}', attributes #>> '{nested,list,-3}', attributes #>> '{}', attributes #> ARRAY['0', '1'], attributes #> '{0}' FROM samples ORDER BY id
SELECT id, attributes @> '{"size": 1.5}', attributes @> '"red"', attributes @> '["red"]', attributes @> '[]', attributes @> '{}', attributes @> '[[2]]', attributes @> '[2]' FROM samples ORDER BY id
SELECT id, attributes <@ '["red", "blue", 1, true]', attributes @> '{"nested": {"list": [{"a": true}, null]}}', attributes @> '{"nested": {"list": 1}}' FROM samples ORDER BY id
SELECT id, attributes ? 'red', attributes ? 'bb', attributes ?| ARRAY['colour', 'blue'], attributes ?& '{colour,size,NULL}', attributes ?& '{}' FROM samples ORDER BY id
SELECT id FROM samples WHERE attributes ->> 'colour' = 'red' AND attributes -> 'nested' -> 'list' ->> 1 = 'two' ORDER BY id
SELECT id FROM samples WHERE (attributes ->> 'size')::numeric > 2 OR (attributes -> 'size')::float8 = 1.5 ORDER BY id
SELECT id FROM samples WHERE attributes = '1.500' OR attributes IN ('true', '{ }') ORDER BY id
SELECT id FROM samples WHERE attributes > '"red"' AND attributes IS NOT NULL ORDER BY id
SELECT id, jsonb_typeof(attributes), attributes::text, length(attributes::text) FROM samples ORDER BY id
SELECT id FROM samples ORDER BY attributes, id
SELECT min(id), count(*) FROM samples GROUP BY attributes ORDER BY attributes
SELECT count(DISTINCT attributes), count(DISTINCT tags), count(DISTINCT levels), count(attributes) FROM samples
SELECT count(*) FROM samples a JOIN samples b ON a.attributes = b.attributes -> 'size'
SELECT id, jsonb_array_length(attributes) FROM samples WHERE jsonb_typeof(attributes) = 'array' ORDER BY id
SELECT id, e FROM samples, jsonb_array_elements_text(attributes -> 'nested' -> 'list') e ORDER BY id, e
SELECT id, value FROM samples, jsonb_array_elements(attributes -> 'nested' -> 'list') ORDER BY id, value
SELECT id, e.value ->> 'a', e ->> 'a' FROM samples, jsonb_array_elements(attributes -> 'nested' -> 'list') e ORDER BY 1, 2
SELECT array_agg(detail ORDER BY id, number) FROM parts
SELECT id FROM samples s WHERE EXISTS (SELECT 1 FROM parts p WHERE p.id = s.id AND detail @> '{"kind": "nut"}' AND 1 = ANY (codes)) ORDER BY id
SELECT '{"b": 1e2, "aa": -0.0, "b": 1.0E-2, "": []}'::jsonb, jsonb '1' = '1.0', 'null'::jsonb ->> 0, ('2.5'::jsonb)::int, ('true'::jsonb)::boolean
SELECT id, 'red' = ANY (tags), 'red' <> ALL (tags), 9 < ANY (counts), 1.5 = ANY (rates), 0 = ANY (levels), '2026-03-01' = ANY (days), true = ALL (flags) FROM samples ORDER BY id
SELECT id FROM samples WHERE 'red' = ANY (tags) AND NOT 3 = ANY (counts) ORDER BY id
SELECT id, tags @> ARRAY['red'], tags <@ '{red,blue}', tags && ARRAY['blue', NULL], tags @> '{NULL}', tags @> ARRAY[]::text[], counts && '{3,9}'::bigint[], rates @> '{1.5}', rates @> '{1.501}', levels @> '{NaN,0}' FROM samples ORDER BY id
SELECT id, tags[1], tags[3], rates[1], levels[2], times[1], cardinality(tags), array_length(days, 1), array_to_string(rates, ';', '?'), tags::text, counts::text[], tags || 'x'::text, rates || 0.125 FROM samples ORDER BY id
SELECT id FROM samples WHERE tags = '{red}' OR tags = '{}' OR rates = ARRAY[1.5, -9999.99] OR levels = '{0}' ORDER BY id
SELECT id FROM samples WHERE tags IS NULL ORDER BY id
SELECT id, counts FROM samples ORDER BY counts DESC, id LIMIT 100
SELECT tags, count(*), min(counts), max(counts) FROM samples GROUP BY tags ORDER BY tags
SELECT tag, count(*) FROM samples, unnest(tags) tag GROUP BY tag ORDER BY tag
SELECT count(*) FROM samples a JOIN samples b USING (rates)
SELECT rates FROM samples UNION SELECT ARRAY[0.001] ORDER BY 1
SELECT id, coalesce(rates, '{0.001}'), CASE WHEN id % 2 = 0 THEN rates ELSE ARRAY[1.234] END FROM samples ORDER BY id
SELECT id FROM samples WHERE tags @> '{red}' AND '10' = ANY (counts::text[]) AND id IN (SELECT id FROM parts WHERE codes <> '{1,2}') ORDER BY id
SELECT id FROM samples WHERE attributes @> (SELECT attributes FROM samples WHERE id = 9) OR tags = (SELECT tags FROM samples WHERE id = 6) ORDER BY id
SELECT id FROM samples WHERE attributes IN (SELECT attributes -> 'size' FROM samples) OR tags IN (SELECT tags FROM samples WHERE id < 2) ORDER BY id
