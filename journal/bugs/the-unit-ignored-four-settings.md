# The systemd unit ignored four settings

**Found by** a model that tested the operator's tools.

**How it showed.** `/etc/shoal/environment` said that any flag could be set there. With `SHOAL_SQL=127.0.0.1:7400` and `SHOAL_TLS=off`, the node listened on every interface. With `SHOAL_DIR`, its data still went under `SHOAL_DATA`. Nothing was logged. Release 0.4.0 has the same script.

**Cause.** `shoal-node` always gives `--dir`, `--sql`, `--http` and `--peer`, and a flag outweighs its variable.

**Fix.** The script refuses those four variables, and the file names the two that work. Obeying them was rejected: an upgraded node would start on an empty folder, and a machine's nodes would share their ports.

**Test.** `TestASettingThatWouldBeOverriddenIsRefused`.

**Cost.** A node with such a setting does not start until it is taken out.
