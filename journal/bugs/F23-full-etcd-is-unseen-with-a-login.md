# F23. `evict --fleet` succeeds past a node when etcd is full and agents have a login
Status: fixed

**Found by** a reading of public reports, by a model.

**How it showed.** It exited with 0 while a node that could not register held the version. `doctor` said ok.

**Cause.** Alarms were read from a member's status, which some releases of etcd give only to root. A refusal counted as no alarm.

**Fix.** Agents list the alarms, and a refusal is a doubt that fails the command.

**Test.** `only_an_empty_list_of_alarms_leaves_no_doubt`. `tls_and_a_password_with_rights_to_our_prefix_alone_are_enough` lists them with a plain login.

**Cost.** With an etcd that refuses the list too, fleet commands fail until it is upgraded.
