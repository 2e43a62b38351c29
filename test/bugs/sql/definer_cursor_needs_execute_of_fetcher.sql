-- PostgreSQL checks EXECUTE on a cursor's functions at OPEN, so the role that fetches does not need it.
CREATE ROLE fetcher;
GRANT fetcher TO CURRENT_USER;
CREATE FUNCTION format_price(cents int) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN cents || ' cents'; END $$;
REVOKE EXECUTE ON FUNCTION format_price FROM PUBLIC;
CREATE FUNCTION open_prices() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE prices refcursor := 'prices';
BEGIN
  OPEN prices FOR SELECT format_price(cents) FROM generate_series(1, 2) cents;
  RETURN prices;
END $$;
BEGIN;
SET LOCAL ROLE fetcher;
SELECT open_prices();
FETCH ALL prices;
ROLLBACK;
