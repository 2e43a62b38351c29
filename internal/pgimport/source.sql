-- Describes the current database as the JSON form of the type source. to_jsonb reads the columns that some releases lack.
WITH RECURSIVE db AS (
  SELECT *, to_jsonb(d) AS fields FROM pg_database d WHERE datname = current_database()
), relations AS (
  SELECT c.*, format('%I.%I', nspname, relname) AS name
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid >= 16384 AND relkind IN ('r', 'S', 'm') AND relpersistence <> 't' AND nspname <> 'information_schema'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
), routines AS (
  -- code is the body without its comments and strings.
  SELECT p.oid::regprocedure::text AS signature, lower(prosrc) AS body, regexp_replace(lower(prosrc), '--[^\n]*|/\*([^*]|\*+[^*/])*\*+/|''[^'']*''', ' ', 'g') AS code
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid >= 16384 AND lanname IN ('sql', 'plpgsql') AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
), dependencies AS (
  SELECT refobjid, deptype FROM pg_shdepend WHERE dbid = (SELECT oid FROM db) AND refclassid = 'pg_authid'::regclass
), used_roles(oid) AS (
  -- The roles that objects name and their members, except the owners of the server's other databases.
  SELECT refobjid FROM dependencies UNION SELECT datdba FROM db UNION SELECT 10::oid
  UNION
  SELECT member FROM pg_auth_members JOIN used_roles u ON u.oid = roleid
  WHERE NOT EXISTS (SELECT FROM pg_database WHERE datdba = member)
)
SELECT json_build_object(
  'SnapshotID', pg_export_snapshot(),
  'Visibility', txid_current_snapshot()::text,
  'Encoding', pg_encoding_to_char(encoding),
  'Locale', coalesce(fields->>'datlocale', fields->>'daticulocale', datcollate::text),
  'TextColumns', (SELECT json_agg(json_build_object('Table', name, 'Name', quote_ident(attname), 'Collation', collname,
      'Expression', format(CASE typname WHEN 'citext' THEN 'lower(%I::text)' ELSE '%I::text' END, attname)) ORDER BY name, attnum)
    FROM relations r JOIN pg_attribute ON attrelid = r.oid JOIN pg_type t ON t.oid = atttypid JOIN pg_collation c ON c.oid = attcollation
    WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped AND typcategory = 'S'),
  'LargeObjectCount', (SELECT count(*) FROM pg_largeobject_metadata),
  'ReplicationObjectCount', (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_subscription WHERE subdbid = db.oid),
  'Size', (SELECT coalesce(sum(pg_table_size(oid)), 0) FROM relations WHERE relkind = 'r'),
  'Tables', (SELECT json_agg(json_build_object('Name', name, 'Columns', (
      SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
      WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')) ORDER BY name)
    FROM relations r WHERE relkind = 'r'),
  'Sequences', (SELECT json_agg(name ORDER BY name) FROM relations WHERE relkind = 'S'),
  'ComputedTables', (SELECT json_agg(json_build_object('Name', name, 'Columns', columns) ORDER BY name) FROM relations r, LATERAL (
      SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) AS columns FROM pg_attribute
      WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped AND (attgenerated <> '' OR relkind = 'm')) computed
    WHERE relispopulated AND columns IS NOT NULL),
  'RoutineReferences', (SELECT json_agg(json_build_object('Routine', signature, 'Kind', kind, 'Name', name) ORDER BY name, signature) FROM routines, LATERAL (
      SELECT 'function' AS kind, found[1] AS name FROM regexp_matches(code, '([a-z_]\w*)\s*\(', 'g') found
      WHERE EXISTS (SELECT FROM pg_proc p WHERE proname = found[1]::name AND prokind <> 'w' AND (p.oid < 16384
          OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')))
        AND NOT EXISTS (SELECT FROM pg_type WHERE typname = found[1]::name) AND found[1] NOT IN (SELECT word FROM pg_get_keywords())
      UNION SELECT 'regtype', found[1] FROM regexp_matches(code, '::\s*(\w+)', 'g') found WHERE EXISTS (SELECT FROM pg_type WHERE typname = found[1]::name AND oid < 16384)
      UNION SELECT 'regconfig', cfgname::text FROM pg_ts_config WHERE body ~ 'ts_?(vector|query|headline)' AND strpos(body, cfgname || '''') > 0
      UNION SELECT 'notification', found[1] FROM regexp_matches(code, '\m(pg_notify(?=\s*\()|(?:notify|listen)(?=\s+["\w]))', 'g') found) used),
  'ForcedPolicyTables', (SELECT json_agg(name ORDER BY name) FROM relations WHERE relrowsecurity AND relforcerowsecurity),
  'Roles', (SELECT json_agg(json_build_object(
      'Name', rolname, 'IsOwnerAlias', rolsuper OR oid = datdba, 'OwnsDatabase', oid = datdba, 'CanLogin', rolcanlogin, 'Inherits', rolinherit,
      'BypassesPolicies', rolbypassrls, 'ValidUntil', rolvaliduntil,
      'HasSchema', rolname IN (SELECT nspname FROM pg_namespace),
      'OwnsObjects', oid IN (SELECT refobjid FROM dependencies WHERE deptype = 'o')) ORDER BY rolname)
    FROM pg_roles JOIN used_roles USING (oid) WHERE rolname !~ '^pg_'),
  -- Another database's owner is listed only if a membership gives it privileges here. Otherwise each of N databases would list N owners.
  'OmittedRoles', (SELECT json_agg(rolname ORDER BY rolname) FROM pg_roles
    WHERE rolname !~ '^pg_' AND NOT rolsuper AND oid NOT IN (TABLE used_roles) AND (oid NOT IN (SELECT datdba FROM pg_database)
      OR oid IN (SELECT member FROM pg_auth_members WHERE roleid IN (TABLE used_roles) OR roleid < 16384))),
  'Memberships', (SELECT json_agg(json_build_object(
      'Role', pg_get_userbyid(roleid), 'Member', rolname, 'IsAdmin', admin_option,
      'Inherits', coalesce((to_jsonb(m)->>'inherit_option')::boolean, rolinherit),
      'CanSet', coalesce((to_jsonb(m)->>'set_option')::boolean, true)) ORDER BY roleid, member)
    FROM pg_auth_members m JOIN pg_roles r ON r.oid = member
    WHERE member IN (TABLE used_roles) AND (roleid IN (TABLE used_roles) OR roleid < 16384)),
  'Settings', (SELECT json_agg(json_build_object(
      'Role', CASE WHEN setrole <> 0 THEN pg_get_userbyid(setrole) END,
      'Name', split_part(setting, '=', 1), 'Value', substr(setting, strpos(setting, '=') + 1)) ORDER BY setrole <> 0, setdatabase)
    FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setdatabase IN (0, db.oid) AND (setrole = 0 OR setrole IN (TABLE used_roles))),
  'SessionDefaults', (SELECT json_agg(json_build_object('Name', name, 'Value', reset_val)) FROM pg_settings
    WHERE name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'default_text_search_config') AND source <> 'client'
      AND reset_val NOT IN ('UTC', 'Etc/UTC', 'GMT', 'ISO, MDY', 'postgres', 'pg_catalog.english'))
) FROM db
