# A command under `sudo` left files that the service could not read

**Found by** an independent review of libraries and formats, run by a model, by reading.

**Symptom and cause.** Files have mode 0600 and belong to their writer, so `sudo cutlayer evaluate` or a renewal replaced the service's files with root's.

**Fix.** When a command with `--state` or `--admin` ends as root, it gives the entries that it wrote to the directory's owner. Doing it in `write_atomically`
would have missed lock files and the image cache. A command that is killed, and a program that uses the library, still leave root's files.

**Test.** `tests/cli/test_directory_owner.py`.
