import shutil
import sysconfig


def find_binary() -> str:
    """A virtual environment's programs need not be on the PATH."""
    return shutil.which("chainload", path=sysconfig.get_path("scripts")) or "chainload"
