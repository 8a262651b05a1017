# Non-ASCII file names failed under a locale that was not installed

**Found by** an independent tester (model), clients, who saw it once.

**Symptom.** With `LC_ALL=en_US.UTF-8`, as `ssh` forwards it, an upload of files with UTF-8 names exited with code 2.

**Cause.** The JVM then falls back to the C locale. The launcher corrected only the names `C` and `POSIX`.

**Fix.** It asks `locale charmap` for the effective encoding.

**Cost.** One more short process for each command, not measured.

**Test.** `InstallationStateTest.fileNamesAreUtf8WithoutAnInstalledLocale` failed before, for both unknown locales.
