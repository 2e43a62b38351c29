SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET transaction_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA drizzle;
CREATE EXTENSION IF NOT EXISTS btree_gist WITH SCHEMA public;
COMMENT ON EXTENSION btree_gist IS 'support for indexing common datatypes in GiST';
CREATE EXTENSION IF NOT EXISTS pg_trgm WITH SCHEMA public;
COMMENT ON EXTENSION pg_trgm IS 'text similarity measurement and index searching based on trigrams';
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public;
COMMENT ON EXTENSION "uuid-ossp" IS 'generate universally unique identifiers (UUIDs)';
CREATE TYPE public."Role" AS ENUM (
    'USER',
    'ADMIN'
);
CREATE TYPE public.address AS (
	street text,
	zip character varying(5)
);
CREATE DOMAIN public.cents AS numeric(10,2)
	CONSTRAINT positive CHECK ((VALUE > (0)::numeric));
CREATE DOMAIN public.email AS text NOT NULL DEFAULT 'none@example.com'::text
	CONSTRAINT email_check CHECK ((VALUE ~~ '%@%'::text));
COMMENT ON DOMAIN public.email IS 'An address';
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.orders (
    id bigint NOT NULL,
    user_id uuid NOT NULL,
    status character varying(10) DEFAULT 'new'::character varying,
    price numeric(10,2),
    tax numeric GENERATED ALWAYS AS ((price * 0.2)) STORED,
    parent_id bigint,
    ordered timestamp with time zone DEFAULT now(),
    note text,
    CONSTRAINT orders_price_check CHECK ((price > (0)::numeric)),
    CONSTRAINT orders_status_check CHECK (((status)::text = ANY (ARRAY[('new'::character varying)::text, ('paid'::character varying)::text])))
);
COMMENT ON TABLE public.orders IS 'It''s an order';
COMMENT ON COLUMN public.orders.price IS 'Without tax';
CREATE FUNCTION public.list_orders(owner uuid, minimum numeric DEFAULT 0) RETURNS SETOF public.orders
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'public'
    AS $$SELECT * FROM orders WHERE user_id = owner AND price > minimum$$;
CREATE FUNCTION public.touch() RETURNS trigger
    LANGUAGE plpgsql
    AS $$ BEGIN NEW."updatedAt" = now(); RETURN NEW; END $$;
CREATE TABLE drizzle.migrations (
    id integer NOT NULL,
    hash text NOT NULL,
    created_at bigint
);
CREATE SEQUENCE drizzle.migrations_id_seq
    AS integer
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
ALTER SEQUENCE drizzle.migrations_id_seq OWNED BY drizzle.migrations.id;
CREATE TABLE public."User" (
    id uuid DEFAULT public.uuid_generate_v4() NOT NULL,
    email character varying(80) NOT NULL,
    role public."Role" DEFAULT 'USER'::public."Role" NOT NULL,
    settings jsonb DEFAULT '{"theme": "dark"}'::jsonb,
    tags text[] DEFAULT ARRAY[]::text[],
    avatar bytea,
    "updatedAt" timestamp(3) without time zone DEFAULT CURRENT_TIMESTAMP NOT NULL
);
CREATE TABLE public.bookings (
    room integer,
    during tstzrange,
    contact public.email,
    fee public.cents,
    billing public.address,
    "position" integer
);
CREATE TABLE public.events (
    name text,
    duration interval,
    day date
)
WITH (fillfactor='90');
CREATE MATERIALIZED VIEW public.daily AS
 SELECT day,
    count(*) AS count
   FROM public.events
  GROUP BY day
  WITH NO DATA;
CREATE SEQUENCE public.invoice_number
    START WITH 1000
    INCREMENT BY 10
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
ALTER TABLE public.orders ALTER COLUMN id ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME public.orders_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);
CREATE VIEW public.paid AS
 SELECT room,
    fee
   FROM public.bookings
  WHERE ((fee)::numeric > (0)::numeric)
  WITH LOCAL CHECK OPTION;
CREATE VIEW public.revenue AS
SELECT
    NULL::character varying(80) AS email,
    NULL::bigint AS count,
    NULL::text AS size;
ALTER TABLE ONLY drizzle.migrations ALTER COLUMN id SET DEFAULT nextval('drizzle.migrations_id_seq'::regclass);
ALTER TABLE ONLY public.paid ALTER COLUMN room SET DEFAULT 1;
COPY drizzle.migrations (id, hash, created_at) FROM stdin;
1	abc	\N
\.
COPY public."User" (id, email, role, settings, tags, avatar, "updatedAt") FROM stdin;
00000000-0000-0000-0000-000000000001	a@example.com	ADMIN	{"a": [1, null]}	{x,"y z"}	\\x00ff	2024-01-02 03:04:05.678
00000000-0000-0000-0000-000000000002	b@example.com	USER	{"theme": "dark"}	{}	\N	2024-02-03 00:00:00
\.
COPY public.bookings (room, during, contact, fee, billing, "position") FROM stdin;
1	["2024-01-01 00:00:00+00","2024-01-02 00:00:00+00")	none@example.com	3.00	("Main St",12345)	1
\.
COPY public.events (name, duration, day) FROM stdin;
b	1 day 02:00:00	2024-01-01
a	\N	2024-01-01
\.
COPY public.orders (id, user_id, status, price, parent_id, ordered, note) FROM stdin;
1	00000000-0000-0000-0000-000000000001	new	12.50	2	2024-03-01 08:00:00+00	tab\there\nnewline \\ é
2	00000000-0000-0000-0000-000000000002	new	200.00	\N	2024-03-02 00:00:00+00	\N
\.
SELECT pg_catalog.setval('drizzle.migrations_id_seq', 1, true);
SELECT pg_catalog.setval('public.invoice_number', 1000, true);
SELECT pg_catalog.setval('public.orders_id_seq', 2, true);
ALTER TABLE ONLY drizzle.migrations
    ADD CONSTRAINT migrations_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public."User"
    ADD CONSTRAINT "User_email_key" UNIQUE (email);
ALTER TABLE ONLY public."User"
    ADD CONSTRAINT "User_pkey" PRIMARY KEY (id);
ALTER TABLE ONLY public.bookings
    ADD CONSTRAINT bookings_position_key UNIQUE ("position") DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ONLY public.bookings
    ADD CONSTRAINT bookings_room_during_excl EXCLUDE USING gist (room WITH =, during WITH &&) WHERE ((room > 0));
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (id);
CREATE INDEX "User_email_idx" ON public."User" USING btree (email varchar_pattern_ops);
CREATE UNIQUE INDEX "User_lower_idx" ON public."User" USING btree (lower((email)::text));
CREATE INDEX "User_tags_idx" ON public."User" USING gin (tags);
CREATE INDEX orders_note_idx ON public.orders USING gin (note public.gin_trgm_ops);
CREATE INDEX orders_user_id_ordered_idx ON public.orders USING btree (user_id, ordered DESC) WHERE ((status)::text = 'new'::text);
CREATE OR REPLACE VIEW public.revenue AS
 SELECT u.email,
    count(o.id) AS count,
        CASE
            WHEN (sum(o.price) > (100)::numeric) THEN 'large'::text
            ELSE 'small'::text
        END AS size
   FROM (public."User" u
     LEFT JOIN public.orders o ON ((o.user_id = u.id)))
  GROUP BY u.id;
CREATE TRIGGER audit AFTER UPDATE ON public.bookings REFERENCING OLD TABLE AS before_rows NEW TABLE AS after_rows FOR EACH STATEMENT EXECUTE FUNCTION public.touch();
CREATE TRIGGER redirect INSTEAD OF DELETE ON public.paid FOR EACH ROW EXECUTE FUNCTION public.touch();
CREATE TRIGGER touch BEFORE UPDATE ON public."User" FOR EACH ROW WHEN ((old.* IS DISTINCT FROM new.*)) EXECUTE FUNCTION public.touch();
CREATE CONSTRAINT TRIGGER verify AFTER DELETE ON public.bookings DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.touch();
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_parent_id_fkey FOREIGN KEY (parent_id) REFERENCES public.orders(id) DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_user_id_fkey FOREIGN KEY (user_id) REFERENCES public."User"(id) ON UPDATE CASCADE ON DELETE CASCADE;
ALTER TABLE public.orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON public.orders FOR SELECT USING (((user_id)::text = current_setting('app.user'::text)));
REFRESH MATERIALIZED VIEW public.daily;
