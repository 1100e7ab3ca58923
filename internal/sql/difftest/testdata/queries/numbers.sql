-- Integers
SELECT 1, 2147483647, 2147483648, -2147483648, 9223372036854775807, 9223372036854775808, 1.0, 1e3, 1.5e-3, .5
SELECT 7 / 2, -7 / 2, 7 % -2, -7 % 2, mod(9, 4), 7 / 2.0, 2 ^ 10, 2.0 ^ 10, @ -3, |/ 16, ||/ 27
SELECT 1::int2 + 1::int2, 1::int2 + 1, 1 + 1::int8, 1 + 1.0, 1 + 1::real, 1::real + 1::real, 1.0 + 1::real, 1::real * 2::float8
SELECT 5 & 3, 5 | 3, 5 # 3, ~5, 1 << 31, 1::int8 << 40, -8 >> 1, 1::int2 << 15, 1 << 33
SELECT 2147483647 + 1
SELECT 32767::int2 + 1::int2
SELECT 9223372036854775807 * 2
SELECT (-9223372036854775807 - 1) / -1
SELECT abs(-2147483647 - 1)
SELECT (-2147483647 - 1) % -1, gcd(12, -18), lcm(4, 6), gcd(0, 0), lcm(0, 5), gcd(12::int8, 8)
SELECT 1 / 0
SELECT 1 % 0
SELECT 1.0 / 0
SELECT 1::float8 / 0
SELECT ' 42 '::int, '+7'::int8, '-0'::int2, '4000000000'::oid
SELECT '4.5'::int
SELECT ''::int
SELECT '40000'::int2
SELECT '99999999999999999999'::int8
SELECT 2.5::int, 3.5::int, (-2.5)::int, 2.5::float8::int, 3.5::float8::int, true::int, 2::bool
SELECT 1e10::int
SELECT 'NaN'::float8::int
SELECT 'NaN'::numeric::int
SELECT 1 + '2', '1.5' + 1.0, '3' * 2::float8, 1 = '1'
SELECT '1' + '2'
SELECT 1 + 'a'
SELECT 1 + true
SELECT 1 = 'a'::text
SELECT 1.5::float8 % 2
SELECT true::float8

-- Floats. The casts to text check every digit.
SELECT 0.1::float8::text, (0.1::float8 + 0.2)::text, 1e15::float8::text, 123456789012345::float8::text, 1e-4::float8::text, 1e-5::float8::text
SELECT 1.7976931348623157e308::float8::text, 5e-324::float8::text, (-0.0::float8)::text, 100::float8::text, (1 / 3::float8)::text
SELECT 0.1::real, 1e6::real, 123456::real, 1234567::real, 1e-4::real, 0.1::real::float8::text, 16777217::real, (1::real / 3::real)
SELECT 'nan'::float8, 'inf'::float8, '-Infinity'::float8, ' 1e3 '::float8, 'Infinity'::real, '.5'::float8, '5.'::float8
SELECT 'nan'::float8 = 'nan', 'nan'::float8 > 'inf', 0::float8 = '-0', 'inf'::float8 - 'inf', 'nan'::float8 / 0, 1 / 'inf'::float8
SELECT '1e400'::float8
SELECT '1e-400'::float8
SELECT '1,5'::float8
SELECT 1e308::float8 * 10
SELECT 1e-308::float8 * 1e-308::float8
SELECT 1e39::float8::real
SELECT round(2.5::float8), round(3.5::float8), round(-2.5::float8), trunc(-2.7::float8), floor(-2.2::float8), ceil(-2.2::float8), sign(-3::float8)
SELECT round(5), floor(5), sqrt(16), abs(-5::int2), sign(-5), exp(1), ln(10), log(100), power(2, 0.5::float8), cbrt(-8), pi()
SELECT floor(log(1000::float8)), log10(0.001::float8)::text, power(10::float8, -2)::text, power(-2::float8, 3), power(0::float8, 0)
SELECT sin(1), cos(1), tan(1), cot(1), asin(0.5), acos(0.5), atan(2), atan2(1, -1), degrees(pi()), radians(90), sinh(1), tanh(1), acosh(2)
SELECT sind(30)::text, cosd(60)::text, cosd(90)::text, sind(-180), tand(45)::text, tand(90), sind(200), cosd(-1000), asind(0.5)::text, acosd(0.5)::text, atand(1)::text, atan2d(-1, -2)
SELECT width_bucket(5, ARRAY[1, 5, 10]), width_bucket(0.5::float8, ARRAY[1, 5]), width_bucket(99, '{1,5}'::int[]), width_bucket(1, '{}'::int[])
SELECT round(1.55::float8, 1)
SELECT sqrt(-1)
SELECT ln(0)
SELECT log(-1.0)
SELECT asin(2)
SELECT exp(1000)
SELECT power(0, -1)
SELECT power(-8::float8, 0.5)
SELECT width_bucket(5.35, 0.024, 10.06, 5), width_bucket(-1::float8, 0, 10, 5), width_bucket(10::float8, 0, 10, 5), width_bucket(3::float8, 10, 0, 5)
SELECT width_bucket(1, 0, 0, 5)

-- Numerics
SELECT 1.10 + 2.205, 1.10 - 2.205, 1.10 * 2.205, 1.10 / 2.205, 10.5 % 3, -10.5 % 3.25, div(10.5, 3), - 0.00, 0.000001 * 0.001
SELECT 1 / 3.0, 2 / 3.0, 10 / 3.0, 10000 / 3.0, 1 / 30000.0, 100000000 / 7.0, 0 / 7.0, 5.0 / 5, 9999 / 9999.0, 0.0001 / 3, 1e20 / 3, 1 / 1e20
SELECT 9223372036854775807 + 1.0, 9223372036854775808 - 1, -9223372036854775808.0 * -1, 99999999999999999999 * 99999999999999999999.9
SELECT 123456789012345678901234567890.123 / 987654321.987, 123456789012345678901234567890 % 97, 1e30 > 1e29, 1e-30 = 0.1e-29
SELECT round(2.5), round(-2.5), round(2.345, 2), round(1234.5, -2), round(1.5, 5), trunc(-2.789, 1), trunc(1999, -3), floor(-0.5), ceil(-0.5), ceiling(1.01)
SELECT round(1e25 + 0.5), floor(-1e25 - 0.5), round(0.4, -5), round(5, 2), abs(-1.50), sign(-0.1), scale(1.500), trim_scale(1.500), trim_scale(100.00)
SELECT sqrt(2.0), sqrt(1e10), sqrt(0.0004), sqrt(123456789.123456789), sqrt(0.0), sqrt(1e40)
SELECT exp(1.0), exp(-1.5), exp(20.0), exp(0.0), exp(100.5), ln(2.0), ln(1.0), ln(1.0001), ln(1e20), ln(0.001)
SELECT log(100.0), log(2.0), log(2, 1024), log(0.001), log10(12345.678), log(1.5, 0.2)
SELECT 2.0 ^ 3, 1.1 ^ 10, 2 ^ 0.5, 10.0 ^ -3, (-2.0) ^ 3, (-2.0) ^ -3, 0.0 ^ 0, 0.0 ^ 2.5, 123.45 ^ 2.5, 2.0 ^ 100, 0.5 ^ 70
SELECT 'NaN'::numeric, 'Infinity'::numeric, '-inf'::numeric, 'NaN'::numeric + 1, 'inf'::numeric * 0, 1 / 'inf'::numeric, 'NaN'::numeric > 1e100, round('inf'::numeric)
SELECT 0.1::float8::numeric, (1 / 3::float8)::numeric, 1e20::float8::numeric, 1.5e-10::float8::numeric, 0.1::real::numeric, 100::float8::numeric, 0::float8::numeric
SELECT 0.1::float8::text, 123456789012345678901234567890::float8::text, 1.23456789::real, 0.30000000000000004::float8::text
SELECT 1.005::numeric(5, 2), 123::numeric(5, 2), 12.5::numeric(3), 0.001234::numeric(3, 5), 1250::numeric(2, -2), '{1.25,2}'::numeric(3, 1)[]
SELECT 999.995::numeric(5, 2)
SELECT 1::numeric(0)
SELECT '1.2.3'::numeric
SELECT '1e'::numeric
SELECT 1e200000
SELECT 0.00001, 10000, 10000.0001, 0.0000, 100000000.00000001, -0.1, 12345678.9

-- Booleans, NULLs and choices
SELECT 't'::bool, 'yes'::bool, ' off '::bool, '0'::bool, 'FALSE'::bool, true::text, true > false
SELECT 'o'::bool
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL, NULL = NULL, NULL IS DISTINCT FROM NULL, 1 IS DISTINCT FROM NULL
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), NULL IN (1), 2 BETWEEN 3 AND 1, 2 BETWEEN SYMMETRIC 3 AND 1, 1.0 IN (1, 2)
SELECT coalesce(NULL, 1, 2.5), nullif(1, 1), nullif(1, 2.0), greatest(1, NULL, 2.5), least('b', 'a'), greatest(NULL::int, NULL), num_nulls(1, NULL, 'a')
SELECT CASE WHEN false THEN 1 END, CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, CASE WHEN true THEN 1 ELSE 2.5 END, CASE WHEN true THEN 1 ELSE 1::float8 END
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT coalesce(1, now())
SELECT (1, 2) < (1, 3), (1, 2) = (1, NULL), (2, NULL) > (1, 5), (1, 'a') IN ((1, 'a'), (2, 'b'))
SELECT pg_typeof(1)::text, pg_typeof(1.0 * 2::float8)::text, pg_typeof(now() - now())::text, pg_typeof(ARRAY[1::int8])::text

-- Templates
SELECT to_char(1234.5, '9999.99'), to_char(-1234.5, '9,999.99'), to_char(0.5, '990.00'), to_char(0.5, '999.99'), to_char(12, '0000'), to_char(0, '999')
SELECT to_char(1234.5, 'FM9999.99'), to_char(12, 'FM999.00'), to_char(0.5, 'FM990.09'), to_char(12, 'FM999.99'), to_char(0, 'FM999.99'), to_char(7, 'FM00')
SELECT to_char(12345, '999'), to_char(12345.6, '999.9'), to_char(5, 'S999'), to_char(-5, '999S'), to_char(-5, '999MI'), to_char(5, '999MI'), to_char(-5, '0999')
SELECT to_char(12, '9G999G999'), to_char(1234567.891::float8, 'FM9G999G999D00'), to_char(12.345::float8, '999.9%'), to_char(3::int8, '"n="9" kg"'), to_char(-0.001, '9.99')
