"""A checkpoint's names show what it lacks of the quantised matrices that vLLM fuses."""

from itertools import product

from chainload.vllm.fused import Matrices

ATTENTION = ["q_proj", "k_proj", "v_proj"]
EXPERTS = [f"experts.{number}.{it}_proj" for number, it in product(range(3), ["gate", "up", "down"])]
KINDS = "weight", "weight_scale", "weight_scale_2", "input_scale"
WHOLE = {f"layer.{matrix}.{kind}": "U8" for matrix, kind in product(ATTENTION + EXPERTS, KINDS)}


def lacking(tensors, experts=(0, 1, 2)):
    matrices = Matrices()
    for it in tensors.items():
        matrices.add(*it)
    return [*matrices.lacking_companions([ATTENTION]), *matrices.lacking_experts(list(experts), True)]


def without(is_cut):
    return {name: it for name, it in WHOLE.items() if not is_cut(name)}


def test_any_one_scale_and_any_tensor_of_an_expert_is_missed():
    for name in (it for it in WHOLE if "scale" in it or "experts" in it):
        assert lacking(without(name.__eq__)) == [name.removesuffix(".weight")]


def test_a_whole_expert_is_missed_and_so_is_one_half_of_every_expert():
    assert len(lacking(without(lambda it: "experts.2." in it))) == 3
    assert len(lacking(without(lambda it: "up_proj" in it))) == 3


def test_sound_checkpoints_lack_nothing():
    assert not lacking(WHOLE | {"layer.k_proj.k_scale": "F32", "layer.q_proj.bias": "F32"})
    assert not lacking(without(lambda it: "v_proj" in it) | {"layer.v_proj.weight": "BF16"})
    assert not lacking(without(lambda it: "experts.2." in it and it.endswith("weight")), experts=(0, 1))
