SELECT 'a' || 'b', 'a' || 1, 1.50 || 'b', 'a' || NULL, 'x' || true, 'at ' || timestamptz '2024-03-30 10:00Z', 'a'::varchar || 'b'::name
SELECT 1 || 2
SELECT 'a' < 'B', 'a' < 'ab', 'é' > 'z', '' < ' ', 'a'::name = 'a'::text, 'a'::varchar = 'a '::varchar, 'a'::char(3) = 'a '
SELECT length('héllo'), octet_length('héllo'), bit_length('é'), char_length(''), length('ab'::char(5)), 'ab'::char(5), 'ab'::char(5) || '|'
SELECT 'abcdef'::varchar(3), 'héllo'::varchar(2), 'abc'::char, 'abc'::"char", 12345::varchar(2), repeat('n', 70)::name
SELECT upper('straße é'), lower('ÀB'), initcap('hello wORLD o''neil 3rd_x'), reverse('héllo'), ascii('é'), ascii(''), chr(233), to_hex(255), to_hex(-1)
SELECT chr(0)
SELECT substr('héllo', 2), substr('hello', 0, 3), substr('hello', -5, 3), substr('hello', 9), substring('hello' FROM 2 FOR 3), substring('hello' FOR 2)
SELECT substr('hello', 1, -1)
SELECT left('héllo', 2), left('hello', -2), left('hello', -9), right('héllo', 4), right('hello', -2), right('hello', 9), right('hello', 0)
SELECT trim('  a  '), ltrim('  a  '), rtrim('  a  '), trim(BOTH 'xy' FROM 'xyaxy'), trim(LEADING '0' FROM '0070'), trim(TRAILING FROM ' a '), btrim('abc', '')
SELECT lpad('7', 3, '0'), lpad('hello', 3), rpad('é', 4, 'xy'), lpad('a', 5, ''), rpad('a', -1), lpad('a', 3)
SELECT position('l' IN 'héllo'), strpos('abc', 'x'), strpos('abc', ''), starts_with('abc', 'ab'), 'abc' ^@ 'b'
SELECT replace('banana', 'an', 'o'), replace('abc', '', 'x'), translate('12345', '143', 'ax'), repeat('ab', 3), repeat('a', -1)
SELECT overlay('Txxxxas' PLACING 'hom' FROM 2 FOR 4), overlay('abc' PLACING 'ZZ' FROM 2)
SELECT split_part('a,b,c', ',', 2), split_part('a,b,c', ',', 9), split_part('a,b,c', ',', -1), split_part('a,b', ',', -5), split_part('abc', '', 1)
SELECT split_part('a', ',', 0)
SELECT concat('a', NULL, 1, true, 2.50, date '2024-01-02'), concat_ws('/', 'p01', NULL, 3), concat_ws(NULL, 'a'), concat(NULL)
SELECT format('%s/%I/%L %%', 'a b', 'a b', 'it''s'), format('%2$s %1$s %s', 'a', 'b'), format('|%5s|%-5s|', 1, 2), format('%s%L', NULL, NULL), format(NULL, 1)
SELECT format('%s %s', 1)
SELECT format('%d', 1)
SELECT quote_ident('abc'), quote_ident('Abc'), quote_ident('select'), quote_ident('time'), quote_ident('value'), quote_ident('a"b'), quote_ident('1a'), quote_ident('')
SELECT quote_literal('it''s'), quote_literal('a\b'), quote_literal(1.5), quote_nullable(NULL), quote_nullable(true), quote_literal(NULL)
SELECT parse_ident('Public."My ""t"""'), parse_ident(' a . b '), (parse_ident('readings'))[1]
SELECT parse_ident('a..b')
SELECT md5('shoal'), encode(sha256('shoal'), 'hex'), encode('abc', 'base64'), decode('YWJj', 'base64'), convert_from('\x68c3a9', 'UTF8'), length(encode(repeat('a', 120)::bytea, 'base64'))
SELECT '\x00ff'::bytea, 'a\\b\001'::bytea, length('\x0001'::bytea), '\x01'::bytea || '\x02'::bytea, '\x01'::bytea < '\x0100', '\x41'::bytea::text
SELECT '\xf'::bytea
SELECT repeat('ab', 2000000000)
SELECT E'tab\there', U&'\00e9', $$dollar 'quoted'$$, 'two'
  'lines'
SELECT no_such_function(1)
SELECT length(1)
SELECT pg_size_pretty(10239::int8), pg_size_pretty(10240::int8), pg_size_pretty(123456789::int8), pg_size_pretty(-20971008::int8)

-- Patterns
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b_', 'abc' LIKE 'b', '' LIKE '%', '' LIKE '_', 'é' LIKE '_', 'abcabd' LIKE '%ab_', 'aXbXc' LIKE '%X%X%c', 'ab' LIKE 'ab%%', 'ab' LIKE '%a'
SELECT 'a%' LIKE 'a\%', 'ab' LIKE 'a\%', 'a_' LIKE 'a#_' ESCAPE '#', 'a\b' LIKE 'a\b' ESCAPE '', 'a\b' LIKE 'a\\b', 'ABC' ILIKE 'a_c', 'É' ILIKE 'é', NULL LIKE 'a', 'a' NOT LIKE 'b'
SELECT 'ab' LIKE 'a\'
SELECT 'a' LIKE 'a' ESCAPE 'xy'
SELECT 'abc' LIKE ANY (ARRAY['x%', 'a%']), 'abc' NOT ILIKE ALL (ARRAY['X%', 'A%'])
SELECT 'abc' SIMILAR TO '%(b|d)%', 'abc' SIMILAR TO 'a', 'a.c' SIMILAR TO 'a.c', 'abc' SIMILAR TO 'a.c', 'd01' SIMILAR TO 'd[0-9]{2}', '_' SIMILAR TO '[_%]'
SELECT 'abc' ~ '^a.c$', 'ABC' ~* 'b', 'abc' !~ 'x', 'abc' !~* 'B', E'a\nb' ~ 'a.b', 'a b' ~ '\yb', 'd01' ~ '^[[:alpha:]]\d+$', regexp_like('ABC', 'b', 'i')
SELECT 'a' ~ '('
SELECT substring('d0042' FROM '\d+'), substring('p01/l3' FROM '/(.*)'), substring('abc' FROM 'x'), substring('abcd' FROM 'a|ab|abc'), regexp_substr('a12', '(\d)\d'), regexp_count('banana', 'an')
SELECT regexp_replace('banana', 'a', 'o'), regexp_replace('banana', 'A', 'o', 'gi'), regexp_replace('p01', '(\D)(\d+)', '\2-\1-\&\\'), regexp_replace('abc', 'x*', '-', 'g'), regexp_replace('<a><b>', '<.*?>', '')
SELECT regexp_match('p01/l3', '(\w+)/(\w+)(x)?'), regexp_match('abc', 'b'), regexp_match('abc', 'x'), regexp_split_to_array('a, b,c', ',\s*'), regexp_split_to_array('abc', ''), regexp_split_to_array(',a,', ',')
SELECT m FROM regexp_matches('a1b22', '([a-z])(\d+)', 'g') m
SELECT * FROM regexp_split_to_table('a b  c', '\s+')

-- Arrays
SELECT ARRAY[1, 2, NULL], ARRAY[1, 2.5], ARRAY['a', 'b c', '', 'NULL', 'q"\', NULL], ARRAY[]::int[], ARRAY[true], ARRAY[timestamptz '2024-03-30Z'], ARRAY[interval '1 day']
SELECT '{ a , "b,c" , NULL, "NULL", d\,e }'::text[], '{}'::float8[], ' {1, 2} '::int8[], '{1.5,NaN}'::numeric[], '{2024-01-02}'::date[], ARRAY[1, 2]::text[], ARRAY[1.5]::int[], ARRAY[1, 2]::text
SELECT '{1,2'::int[]
SELECT '{a,,b}'::text[]
SELECT '{a}'::int[]
SELECT (ARRAY[10, 20, 30])[2], (ARRAY[10])[0], (ARRAY[10])[2], (ARRAY[10, 20, 30])[2:3], (ARRAY[10, 20, 30])[:2], (ARRAY[10, 20, 30])[3:], (ARRAY[10])[5:6]
SELECT cardinality('{}'::int[]), array_length('{}'::int[], 1), array_length(ARRAY[1, 2], 1), array_length(ARRAY[1], 2), array_lower(ARRAY[1], 1), array_upper(ARRAY[1, 2], 1), array_ndims(ARRAY[1])
SELECT ARRAY[1] || ARRAY[2], ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || '{3}', NULL::int[] || 1, array_cat(NULL::int[], NULL), array_append(ARRAY[1], 2.5), array_prepend(NULL, ARRAY['a'])
SELECT ARRAY[1, 2] @> ARRAY[2, 2], ARRAY[1] <@ ARRAY[2], ARRAY[1, NULL] @> ARRAY[NULL::int], ARRAY[1, 2] && ARRAY[2, 3], ARRAY[1] @> '{}', ARRAY[1, 2] < ARRAY[1, 2, 0], ARRAY[1, NULL] = ARRAY[1, NULL]
SELECT array_position(ARRAY['a', 'b'], 'b'), array_position(ARRAY[1, NULL], NULL), array_position(ARRAY[1], 5), array_remove(ARRAY[1, NULL, 1, 2], 1), array_replace(ARRAY[1, NULL], NULL, 0)
SELECT array_to_string(ARRAY[1, NULL, 3], '-'), array_to_string(ARRAY[1, NULL], '-', '?'), string_to_array('a,,b', ','), string_to_array('a,,b', ',', ''), string_to_array('', ','), string_to_array('ab', NULL), string_to_array('ab', '')
SELECT 1 = ANY('{1,2}'), 3 = ANY('{1,NULL}'), 3 <> ALL('{1,2}'), 1 = ANY('{}'), 1 = ALL('{}'), NULL = ANY('{}'::int[]), 1 = ANY(NULL), 2.5 > ANY(ARRAY[1, 3])
SELECT * FROM unnest(ARRAY['a', NULL, 'c']) WITH ORDINALITY
SELECT unnest(tags) AS tag, model FROM models
SELECT model, tag FROM models LEFT JOIN LATERAL unnest(tags) AS tag ON true
SELECT model FROM models WHERE 'hydraulic' = ANY(tags)
SELECT i FROM generate_subscripts(ARRAY['a', 'b'], 1) i
SELECT ARRAY(SELECT model FROM models ORDER BY 1), ARRAY(SELECT 1 WHERE false)
SELECT s, lower(s), upper(s), initcap(s), lower(s COLLATE "C"), upper(trim(s COLLATE "C") || 'é'), s ILIKE 'öl%', s NOT ILIKE '%ΣΟΣ', s COLLATE "C" ILIKE 'öl%',
  s ILIKE ANY (ARRAY['%STRAßE', '_ZMIR']), s::char(12) ILIKE 'НАСОС%', s ~* '^öl', s SIMILAR TO '[[:alpha:]]+', substring(s FROM '\w+'), regexp_replace(s, '\y', '|', 'g'),
  regexp_split_to_array(s, '\W+'), regexp_count(s, '[[:upper:]]'), substring(s SIMILAR '\W*#"[[:alpha:]]+#"%' ESCAPE '#')
  FROM (VALUES ('Ölpumpe'), ('große straße'), ('İzmir'), ('ısı'), ('δρόμος ίσος'), ('Насос 2é'), ('ǆungla o''été'), ('温度 °C'), ('Ⱥⱥ')) t (s) ORDER BY s
SELECT current_setting('lc_ctype'), current_setting('lc_collate'), format_type(16, 0), format_type(23, 4), format_type(701, 8), format_type(1000, 1), format_type(25, 8), format_type(1043, 8)
