-- The releases with formats 1 and 2 each backed up this cluster, to system-names-1 and system-names-2.
CREATE TABLE pg_stat_activity (k int PRIMARY KEY);
CREATE TABLE pg_class (k int PRIMARY KEY);
CREATE TABLE pg_inherits (k int PRIMARY KEY);
CREATE TABLE pg_mine (k int PRIMARY KEY);
INSERT INTO public.pg_stat_activity VALUES (1);
INSERT INTO public.pg_class VALUES (1);
INSERT INTO public.pg_inherits VALUES (1);
INSERT INTO public.pg_mine VALUES (1);
-- Only format 2 has this.
CREATE TABLE pg_type (k serial PRIMARY KEY);
