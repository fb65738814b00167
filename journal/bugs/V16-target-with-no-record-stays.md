# V16. A volume whose record is lost stays mounted
Status: fixed

**Cause.** The plug-in reported success for any target that it did not know. CSI requires its removal, and the kubelet cannot delete the pod's folder before that.

**Fix.** It unmounts and removes such a target too. Only the record names the lease, so that lasts until a reboot.

**Test.** `a_target_whose_record_is_lost_is_removed_all_the_same`.
