# The image cache returned another patient's film

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Study directories of an unpacked ZIP file were renumbered. `train` and `evaluate` then used the previous film
for about a quarter of the paths, while `predict` read the right one.

**Cause.** A cached image was valid while the file's size, modification time and change time were equal. Uncompressed DICOM
files share a size, ZIP times have a resolution of 2 s, `chmod -R` gives many files one change time, and renaming a
directory touches none of them.

**Fix.** The signature of images and headers includes the inode. A sample's identity is its pixel digest, so a file that
is decoded again keeps the digest if the pixels are equal, or if only the decoder has changed.

**Cost.** The first run after the upgrade decodes every image again. So does every run on a share without stable inodes.

**Test.** `test_cache_follows_directories_that_swap_names`, with the signatures of 0.5.0 and with the new ones.
